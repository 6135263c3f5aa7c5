package record

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"strings"
)

// Release 0.1.0 let any number of tables have settings, but greetings, plans and etcd only cope with a few times MaxTables entries.
// So those of such a folder or backup are compressed into packs. A pack is an entry of Tables, and is stored, sent and compared like any other.
// A table has either an entry of its own, or a place in the one pack that its name hashes to.
const (
	packs     = 128
	packAbove = 2 * MaxTables
)

// PackOf returns the name of the only pack that may have a table's settings.
func PackOf(table string) string { return fmt.Sprint("pack/", crc32.ChecksumIEEE([]byte(table))%packs) }

// Pack returns ts as one pack, or the zero Settings if there are none.
func (ts Tables) Pack() Settings {
	if len(ts) == 0 {
		return Settings{}
	}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = json.NewEncoder(w).Encode(ts), w.Close() // plain data, into memory
	return Settings{Packed: base64.StdEncoding.EncodeToString(packed.Bytes())}
}

func (s Settings) inflate() ([]byte, error) {
	r, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(s.Packed)))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// CheckPack goes by a pack's checksum, which is far quicker than to unpack it.
func (s Settings) CheckPack() (err error) {
	if s.Packed != "" {
		_, err = s.inflate()
	}
	return err
}

// Unpack returns the tables in s, which are none unless it is a pack.
func (s Settings) Unpack() (ts Tables, _ error) {
	if s.Packed == "" {
		return nil, nil
	}
	text, err := s.inflate()
	if err == nil {
		err = json.Unmarshal(text, &ts)
	}
	return ts, err
}

// Packed returns ts itself, unless that has far more than MaxTables entries.
func (ts Tables) Packed() Tables {
	if len(ts) <= packAbove {
		return ts
	}
	packed, byPack := Tables{}, map[string]Tables{}
	for table, s := range ts {
		switch pack := PackOf(table); {
		case table == Default:
			packed[table] = s
		case byPack[pack] == nil:
			byPack[pack] = Tables{table: s}
		default:
			byPack[pack][table] = s
		}
	}
	for pack, tables := range byPack {
		packed[pack] = tables.Pack()
	}
	return packed
}

// Unpacked returns ts as operators and backups have it, with an entry for each table.
func (ts Tables) Unpacked() (Tables, error) {
	all := Tables{}
	for name, s := range ts {
		inside, err := s.Unpack()
		if err != nil {
			return nil, fmt.Errorf("the settings in %s are damaged: %w", name, err)
		}
		maps.Copy(all, inside)
	}
	for table, s := range ts {
		if s.Packed == "" {
			all[table] = s
		}
	}
	return all, nil
}

// Packed returns c with its tables packed. So many have no history.
func (c Checkpoint) Packed() Checkpoint {
	if len(c.Tables) > packAbove {
		c.Tables, c.Changes, c.Cluster.Ancestors = c.Tables.Packed(), nil, nil
	}
	return c
}
