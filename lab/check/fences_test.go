package check

import (
	"testing"

	"rowlock/internal/core/keyspace"
)

// The cache of fences knows a key only by its hash. So two keys with one hash would be reported as held in conflict.
func TestKeysThatDifferOnlyInTheirZerosHaveDifferentHashes(t *testing.T) {
	seen := map[uint64]keyspace.Key{}
	for n := range int64(64) {
		for _, zeros := range []int{0, 1, 8, 9, keyspace.MaxKeyLen - 8} {
			key := keyspace.Bytes(append(keyspace.Int(n).Append(nil), make([]byte, zeros)...))
			if other, has := seen[hashOf(1, key)]; has {
				t.Errorf("%v has the hash of %v", key, other)
			}
			seen[hashOf(1, key)] = key
		}
	}
}
