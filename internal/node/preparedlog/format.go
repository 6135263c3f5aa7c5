package preparedlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// The stored format. Later releases must read it, and testdata has a sample. Numbers are big-endian.
// Each value ends with the CRC-32C of its key and the rest of the value.
//
//	key                 value
//	"f"                 version (4 bytes), the cluster's ID
//	"l" shard (4) log   position, 1 if the log is whole and else 0, the sum of the checksums of its pieces, the epoch for which it was last restored or 0
//	"p" serial number   shard (4), log, client, transaction, and a wire.Changes with some entries of that branch
//
// Where no length is given, a number has 8 bytes. A log's pieces are replayed in the order of their serial numbers.
const version = 1

const (
	formatKey          = "f"
	logKind, pieceKind = 'l', 'p'

	logKeyBytes, pieceKeyBytes      = 1 + 12, 1 + 8
	logValueBytes, piecePrefixBytes = 32, 12 + 16
)

var (
	order      = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrLaterFormat means that a store is left as it is, and takes nothing.
	ErrLaterFormat  = errors.New("a later release has written it")
	errOtherCluster = errors.New("it is another cluster's")
)

// An id names a log.
type id struct {
	shard  uint32
	number uint64
}

type branchID struct{ client, txn uint64 }

// A header is what a store has of a log beside its pieces.
type header struct {
	position    uint64
	whole       bool
	sum         uint64
	restoredFor uint64
}

type piece struct {
	log      id
	branch   branchID
	serial   uint64
	checksum uint32
	changes  []byte
}

func checksumOf(key string, body []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, body)
}

func withChecksum(key string, body []byte) []byte {
	return order.AppendUint32(body, checksumOf(key, body))
}

func verify(key, value []byte) (body []byte, checksum uint32, _ error) {
	if end := len(value) - 4; end >= 0 && checksumOf(string(key), value[:end]) == order.Uint32(value[end:]) {
		return value[:end], order.Uint32(value[end:]), nil
	}
	return nil, 0, fmt.Errorf("the value of %.20q does not match its checksum", key)
}

func formatValue(cluster string) []byte {
	return withChecksum(formatKey, append(order.AppendUint32(nil, version), cluster...))
}

func (i id) append(b []byte) []byte {
	return order.AppendUint64(order.AppendUint32(b, i.shard), i.number)
}

func (i id) key() string { return string(i.append([]byte{logKind})) }

func readID(b []byte) id { return id{order.Uint32(b), order.Uint64(b[4:])} }

func (h header) value(key string) []byte {
	var whole uint64
	if h.whole {
		whole = 1
	}
	body := make([]byte, 0, logValueBytes+4)
	for _, n := range []uint64{h.position, whole, h.sum, h.restoredFor} {
		body = order.AppendUint64(body, n)
	}
	return withChecksum(key, body)
}

func pieceKey(serial uint64) string { return string(order.AppendUint64([]byte{pieceKind}, serial)) }

func appendPiecePrefix(b []byte, log id, branch branchID) []byte {
	return order.AppendUint64(order.AppendUint64(log.append(b), branch.client), branch.txn)
}

// read checks a store, and lends each piece to yield. It looks at no piece of a log that is not wanted.
// An error means that nothing of the store can be trusted.
func read(store Store, cluster string, isWanted func(id) bool, yield func(piece) error) (map[id]header, error) {
	headers, sums, hasFormat := map[id]header{}, map[id]uint64{}, false
	err := store.Scan(func(key, value []byte) error {
		isPiece := len(key) == pieceKeyBytes && key[0] == pieceKind && len(value) >= piecePrefixBytes+4
		if isPiece && !isWanted(readID(value)) {
			return nil
		}
		body, checksum, err := verify(key, value)
		switch {
		case err != nil:
			return err
		case string(key) == formatKey && len(body) >= 4:
			hasFormat = true
			return checkFormat(body, cluster)
		case hasFormat && isPiece:
			p := piece{readID(body), branchID{order.Uint64(body[12:]), order.Uint64(body[20:])}, order.Uint64(key[1:]), checksum, body[piecePrefixBytes:]}
			sums[p.log] += uint64(checksum)
			return yield(p)
		case hasFormat && len(key) == logKeyBytes && key[0] == logKind && len(body) == logValueBytes:
			if log := readID(key[1:]); isWanted(log) {
				headers[log] = header{order.Uint64(body), order.Uint64(body[8:]) == 1, order.Uint64(body[16:]), order.Uint64(body[24:])}
			}
			return nil
		}
		return fmt.Errorf("the key %.20q is out of place", key)
	})
	if err != nil {
		return nil, err
	}
	for log, h := range headers {
		sums[log] -= h.sum
	}
	for log, difference := range sums {
		if difference != 0 {
			return nil, fmt.Errorf("the pieces of shard %d do not match their checksum", log.shard)
		}
	}
	return headers, nil
}

func checkFormat(body []byte, cluster string) error {
	if stored := order.Uint32(body); stored > version {
		return fmt.Errorf("%w, in format %d", ErrLaterFormat, stored)
	} else if string(body[4:]) != cluster {
		return errOtherCluster
	}
	return nil
}
