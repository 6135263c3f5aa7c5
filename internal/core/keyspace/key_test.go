package keyspace

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowlock/lab/suite"
)

// Few distinct bytes and lengths around 8 make shared prefixes and zero padding common.
var keyBytes = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 8, 255}), 0, 11)

func TestKeysSortAsTheirBytes(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		a := keyBytes.Draw(t, "a")
		b := append(slices.Clone(a[:rapid.IntRange(0, len(a)).Draw(t, "shared")]), keyBytes.Draw(t, "b")...)
		ka, kb, want := Bytes(a), Bytes(b), bytes.Compare(a, b)
		if ka.Compare(kb) != want || ka.Less(kb) != (want < 0) || (ka == kb) != (want == 0) {
			t.Fatalf("%x and %x compare as %d, want %d", a, b, ka.Compare(kb), want)
		}
		if got := ka.Append(nil); !bytes.Equal(got, a) || ka.Len() != len(a) {
			t.Fatalf("%x came back as %x", a, got)
		}
	})
}

func TestIntKeepsOrder(t *testing.T) {
	suite.Check(t, 1, func(t *rapid.T) {
		a, b := rapid.Int64().Draw(t, "a"), rapid.Int64().Draw(t, "b")
		if n, ok := Int(a).Int(); !ok || n != a || Int(a).Compare(Int(b)) != cmp.Compare(a, b) {
			t.Fatalf("Int(%d) and Int(%d) lost their value or order", a, b)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack(nil, []Key{Int(1), Int(-5)}))
	f.Add(Pack(nil, []Key{Int(1), Bytes(nil), Bytes([]byte("a longer key"))}))
	f.Add(Pack(nil, []Key{Bytes([]byte("nine long")), Int(1), Bytes([]byte("a longer key")), Bytes([]byte("and a third"))}))
	f.Fuzz(func(t *testing.T, b []byte) {
		keys, err := Unpack(nil, b)
		if err != nil {
			return
		}
		if joint, err := UnpackJointly(nil, b); err != nil || !slices.Equal(keys, joint) {
			t.Fatalf("%v are unpacked jointly as %v, %v", keys, joint, err)
		}
		if again, err := Unpack(nil, Pack(nil, keys)); err != nil || !slices.Equal(keys, again) {
			t.Fatalf("%v came back as %v, %v", keys, again, err)
		}
	})
}
