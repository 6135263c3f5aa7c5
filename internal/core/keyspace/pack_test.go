package keyspace

import (
	"bytes"
	"slices"
	"testing"
)

func TestTheEndsOfPrefixesPackIntoAFewBytes(t *testing.T) {
	for _, prefix := range [][]byte{nil, []byte("a"), []byte("8 bytes."), []byte("a longer one\xff"), make([]byte, MaxKeyLen)} {
		r := Prefix(prefix)
		if packed := Pack(nil, []Key{r.Lo, r.Hi}); len(packed) > len(prefix)+5 {
			t.Errorf("%v takes %d bytes", r, len(packed))
		}
		for _, keys := range [][]Key{{r.Lo, r.Hi}, {r.Hi, r.Lo, r.Hi}, {Int(1), r.Hi}, slices.Repeat([]Key{r.Lo, r.Hi}, mostEnds)} {
			for _, unpack := range []func([]Key, []byte) ([]Key, error){Unpack, UnpackJointly} {
				if got, err := unpack(nil, Pack(nil, keys)); err != nil || !slices.Equal(got, keys) {
					t.Errorf("%v comes back as %v: %v", keys, got, err)
				}
			}
		}
	}
}

func TestAShortListCannotUnpackToManyLongKeys(t *testing.T) {
	one := Pack(nil, []Key{AllKeys.Lo, AllKeys.Hi})
	if keys, err := Unpack(nil, append(one, bytes.Repeat(one[1:], mostEnds/2)...)); err == nil {
		t.Errorf("it has %d", len(keys))
	}
}
