package rowlocktest_test

import (
	"errors"
	"testing"

	"go.uber.org/goleak"

	"rowlock"
	"rowlock/rowlocktest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestEachTestHasANodeOfItsOwnThatReallyLocks(t *testing.T) {
	for _, client := range []*rowlock.Client{rowlocktest.New(t), rowlocktest.New(t)} {
		if _, err := client.Begin().TryLock(t.Context(), 1, rowlock.Exclusive, rowlock.Int(7)); err != nil {
			t.Fatal(err)
		}
		if _, err := client.Begin().TryLock(t.Context(), 1, rowlock.Exclusive, rowlock.Int(7)); !errors.Is(err, rowlock.ErrConflict) {
			t.Fatalf("a second transaction got %v for a key that is held", err)
		}
	}
}

// BenchmarkNew times a start up to the first grant. The nodes all stay until the end, so run it with -benchtime 20x.
func BenchmarkNew(b *testing.B) {
	for b.Loop() {
		if _, err := rowlocktest.New(b).Begin().Lock(b.Context(), 1, rowlock.Exclusive, rowlock.Int(7)); err != nil {
			b.Fatal(err)
		}
	}
}
