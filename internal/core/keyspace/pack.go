package keyspace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
)

// The first byte of a packed list says how its keys are laid out.
const (
	packedWords = 0 // 8 bytes each
	packedBytes = 1 // each with its length as a uvarint in front
)

// In a list of a few ranges' ends, this length stands for the last key that begins with the one before, which would take 4 KiB.
// A longer list could unpack to megabytes.
const endOfPrefix, mostEnds = MaxKeyLen + 1, 32

var errPacked = errors.New("malformed or oversized key")

// Pack appends keys to b in the form that Unpack reads.
func Pack(b []byte, keys []Key) []byte {
	start := len(b)
	b = append(b, packedWords)
	for _, k := range keys {
		if k.rest != "" {
			return packBytes(b[:start], keys)
		}
		b = binary.BigEndian.AppendUint64(b, k.head)
	}
	return b
}

func packBytes(b []byte, keys []Key) []byte {
	b = append(b, packedBytes)
	var before []byte
	for i, k := range keys {
		start := len(b)
		b = k.Append(binary.AppendUvarint(b, uint64(k.Len())))
		own := b[len(b)-k.Len():]
		if len(own) == MaxKeyLen && i%2 == 1 && i < mostEnds && bytes.HasPrefix(own, before) && string(own[len(before):]) == greatestKey[len(before):] {
			b = binary.AppendUvarint(b[:start], endOfPrefix)
		}
		before = own
	}
	return b
}

// Unpack appends the keys packed in b to keys. They do not point into b.
func Unpack(keys []Key, b []byte) ([]Key, error) { return unpack(keys, b, nil) }

// UnpackJointly is Unpack with one allocation for all long keys. So whoever keeps only some of them should Clone those.
func UnpackJointly(keys []Key, b []byte) ([]Key, error) { return unpack(keys, b, new(strings.Builder)) }

func unpack(keys []Key, b []byte, joint *strings.Builder) ([]Key, error) {
	if len(b) == 0 {
		return keys, errPacked
	}
	form, b := b[0], b[1:]
	if form == packedWords && len(b)%8 == 0 {
		keys = slices.Grow(keys, len(b)/8)
		words := keys[len(keys) : len(keys)+len(b)/8]
		for i := range words {
			words[i] = Key{head: binary.BigEndian.Uint64(b[8*i : 8*i+8])}
		}
		return keys[:len(keys)+len(words)], nil
	}
	if form != packedBytes {
		return keys, errPacked
	}
	var key []byte
	for i := 0; len(b) > 0; i++ {
		size, n := binary.Uvarint(b)
		if size == endOfPrefix && i%2 == 1 && i < mostEnds {
			keys, b = append(keys, lastWith(key)), b[n:]
			continue
		}
		if n <= 0 || size > MaxKeyLen || int(size) > len(b)-n {
			return keys, errPacked
		}
		if key = b[n : n+int(size)]; joint == nil || size <= 8 {
			keys = append(keys, Bytes(key))
		} else {
			start := joint.Len()
			joint.Grow(len(b) - 8) // only the first time: the keys that follow take less than they do in b
			joint.WriteByte(9)
			joint.Write(key[8:])
			keys = append(keys, Key{binary.BigEndian.Uint64(key), joint.String()[start:]})
		}
		b = b[n+int(size):]
	}
	return keys, nil
}

// Ascending reports whether keys are in order, with no duplicates.
func Ascending(keys []Key) bool {
	for i := 1; i < len(keys); i++ {
		if !keys[i-1].Less(keys[i]) {
			return false
		}
	}
	return true
}
