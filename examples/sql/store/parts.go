package store

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// partSize is how many claims and writes one request has. A larger commit comes in parts, for two reasons.
// Go cannot interrupt the copy of a slice of millions, and a collection that waits for it can stop a process for longer than its lease.
// And Pebble finishes batches in order, so all would wait for one of millions. The parts go into a file, which it adopts in one short step.
const partSize = 4096

// incoming is the folder of those files, inside the store's. A crash can leave some there.
const incoming = "incoming"

// parts are those of a commit that have come so far.
type parts struct {
	store  *Store
	claims [][]Claim // of each
	path   string
	table  *sstable.Writer // nil once it is closed
}

func (s *Store) newParts() (*parts, error) {
	p := &parts{store: s, path: s.options.FS.PathJoin(s.dir, incoming, rand.Text())}
	file, err := s.options.FS.Create(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: s.options.BytesPerSync}) // or others' syncs would wait for all of it
	p.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	return p, nil
}

// takePart adds to the caller's parts. The first replaces those of a commit that was given up.
func (c *caller) takePart(commit Commit) (err error) {
	if commit.Part == 0 {
		c.dropParts()
		if c.parts, err = c.store.newParts(); err != nil {
			return err
		}
	} else if c.parts == nil || len(c.parts.claims) != commit.Part {
		return ErrStale // the store has restarted, so it may have lost the stamps too
	}
	p := c.parts
	p.claims = append(p.claims, commit.Claims)
	if err = writeAll(commit.Writes, p.table.Set, p.table.Delete); err == nil && !commit.More {
		err, p.table = p.table.Close(), nil
	}
	return err
}

func (c *caller) dropParts() {
	if p := c.parts; p != nil {
		if c.parts = nil; p.table != nil {
			p.table.Close()
		}
		c.store.options.FS.Remove(p.path) // unless Pebble has taken it
	}
}

// apply saves the stamps first, which a batch does by its place in the log.
func (p *parts) apply() error {
	if err := p.store.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	return p.store.db.Ingest(context.Background(), []string{p.path})
}

func writeAll(writes []Entry, set func(key, value []byte) error, remove func(key []byte) error) (err error) {
	for _, w := range writes {
		if key := []byte(dataPrefix + w.Key); w.Value == "" {
			err = errors.Join(err, remove(key))
		} else {
			err = errors.Join(err, set(key, []byte(w.Value)))
		}
	}
	return err
}
