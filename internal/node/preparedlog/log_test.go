package preparedlog_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rowlock/internal/net/wire"
	"rowlock/internal/node/preparedlog"
	"rowlock/internal/node/preparedlog/boltstore"
)

// A rig is a Log on a real file, and the sender of one log of shard 0.
type rig struct {
	*testing.T
	*preparedlog.Log
	path        string
	store       *fallibleStore
	number      uint64
	sent, acked uint64
}

type fallibleStore struct {
	*boltstore.Store
	writeErr, syncErr error // the latter comes after the commit has taken effect
}

func (s *fallibleStore) Write(writes []preparedlog.Write) error {
	if s.writeErr != nil {
		return s.writeErr
	}
	return s.Store.Write(writes)
}

func (s *fallibleStore) Sync() error { return errors.Join(s.Store.Sync(), s.syncErr) }

func newRig(t *testing.T) *rig {
	r := &rig{T: t, path: filepath.Join(t.TempDir(), "prepared.db"), number: 1<<wire.FenceCountBits + 1}
	r.must(r.restart("cluster"))
	t.Cleanup(func() { r.store.Close() })
	return r
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

// restart returns what Load does.
func (r *rig) restart(cluster string) error {
	if r.store != nil {
		r.must(r.store.Close())
	}
	r.store = &fallibleStore{Store: boltstore.New(r.path)}
	r.Log = preparedlog.New(r.store, cluster, func() {})
	return r.Load()
}

func (r *rig) send(whole bool, entries ...[]*wire.Entry) {
	batch := &wire.Changes{Log: true, Stream: r.number, Position: r.sent, Whole: whole, Entries: slices.Concat(entries...)}
	r.sent++
	r.Take(batch, func(ack *wire.Ack) { r.acked = ack.Position })
}

func enter(txn uint64, key string) []*wire.Entry {
	return []*wire.Entry{{Txn: txn, First: true, Head: &wire.Head{}}, {Txn: txn, Change: []byte(key)}, {Txn: txn, Head: &wire.Head{Mirrored: true}}}
}

func change(txn uint64, key string) []*wire.Entry {
	return []*wire.Entry{{Txn: txn, Change: []byte(key)}}
}
func unprepare(txn uint64) []*wire.Entry { return []*wire.Entry{{Txn: txn, Head: &wire.Head{}}} }

// keys returns the changes that the log would be restored with, or "none" if it offers nothing.
func (r *rig) keys() string {
	if position, err := r.Position(0, r.number); err != nil || position == 0 {
		return "none"
	}
	entries, err := r.Read(map[int]uint64{0: r.number})
	r.must(err)
	var keys []string
	for _, e := range entries[0] {
		if len(e.Change) > 0 {
			keys = append(keys, string(e.Change))
		}
	}
	return strings.Join(keys, " ")
}

func (r *rig) wantAfterRestart(want string) {
	r.Helper()
	if r.must(r.restart("cluster")); r.keys() != want {
		r.Errorf("the log has %.80q, and not %q", r.keys(), want)
	}
}

func TestOnlyACommitAnswers(t *testing.T) {
	r := newRig(t)
	r.send(true, enter(1, "a"), enter(2, "b"))
	r.send(true, change(1, "c"), unprepare(2), change(2, "d"))
	if ack := r.Take(&wire.Changes{Probe: true, Stream: r.number, Position: r.sent}, nil); r.acked != 0 || ack.Position != 0 || ack.Missed {
		t.Fatalf("before the commit %d batches are acknowledged, and a probe gets %v", r.acked, ack)
	}
	if r.must(r.Commit()); r.acked != 2 {
		t.Errorf("%d batches are acknowledged", r.acked)
	}
	r.send(true, enter(3, "e"))
	r.wantAfterRestart("a c")
}

func TestABatchAfterAGapIsMissed(t *testing.T) {
	r := newRig(t)
	r.send(true, enter(1, "a"))
	r.sent++
	r.send(true, enter(2, "b"))
	r.must(r.Commit())
	if ack := r.Take(&wire.Changes{Probe: true, Stream: r.number, Position: r.sent}, nil); ack.Position != 1 || !ack.Missed {
		t.Errorf("a probe gets %v", ack)
	}
	r.wantAfterRestart("a")
}

func TestALogThatIsNotWholeOffersNothing(t *testing.T) {
	r := newRig(t)
	r.send(false, enter(1, "a"))
	r.must(r.Commit())
	r.wantAfterRestart("none")
}

func TestAFailedCommitIsRepeatedWithWhatHasComeSince(t *testing.T) {
	for name, tookEffect := range map[string]bool{"the write fails": false, "the sync fails": true} {
		t.Run(name, func(t *testing.T) {
			r, full := newRig(t), errors.New("full")
			r.send(true, enter(1, "a"), enter(2, "b"))
			if r.store.syncErr = full; !tookEffect {
				r.store.writeErr = full
			}
			if r.Commit() == nil || r.acked != 0 {
				t.Fatalf("%d batches are acknowledged", r.acked)
			}
			r.store.writeErr, r.store.syncErr = nil, nil
			r.send(true, unprepare(1), enter(3, "c"))
			if r.must(r.Commit()); r.acked != 2 {
				t.Errorf("%d batches are acknowledged", r.acked)
			}
			r.wantAfterRestart("b c")
		})
	}
}

func TestOnlyLogsThatNoMarkCanNameAreObsolete(t *testing.T) {
	const own = 1<<wire.FenceCountBits + 1
	for name, row := range map[string]struct {
		epoch, named uint64
		want         string
	}{
		"it is named":                       {2, own, "a"},
		"it may be about to be named":       {1, 0, "a"},
		"it may be about to replace a log":  {1, own - 1, "a"},
		"a later log is named":              {1, own + 1, "none"},
		"its epoch has ended without a log": {2, 0, "none"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.send(true, enter(1, "a"))
			r.must(r.Commit())
			r.DropObsolete(0, row.epoch, row.named)
			r.must(r.Commit())
			r.wantAfterRestart(row.want)
		})
	}
}

func TestARestoredLogStaysAheadOfTheOtherDisks(t *testing.T) {
	r := newRig(t)
	r.send(true, enter(1, "a"))
	r.must(errors.Join(r.Commit(), r.restart("cluster")))
	isDone := false
	r.Promote(0, r.number, 2, func() { isDone = true })
	r.must(r.Commit())
	r.wantAfterRestart("a")
	if position, _ := r.Position(0, r.number); !isDone || position != 2<<wire.FenceCountBits+1 {
		t.Errorf("the position is %#x, and it was told: %t", position, isDone)
	}
}

func TestAnotherClustersLogCountsAsEmpty(t *testing.T) {
	r := newRig(t)
	r.send(true, enter(1, "a"))
	r.must(r.Commit())
	if err := r.restart("successor"); err == nil || r.keys() != "none" {
		t.Errorf("Load returns %v, and the log has %q", err, r.keys())
	}
}

func TestALaterFormatIsLeftAlone(t *testing.T) {
	r := newRig(t)
	r.must(r.store.Write([]preparedlog.Write{preparedlog.FormatRecord(2, "cluster")}))
	r.must(r.store.Sync())
	for range 2 {
		if err := r.restart("cluster"); !errors.Is(err, preparedlog.ErrLaterFormat) {
			t.Fatalf("Load returns %v", err)
		}
		r.sent = 0
		r.send(true, enter(1, "a"))
		r.must(r.Commit())
		if _, err := r.Position(0, r.number); err == nil || r.acked != 0 {
			t.Errorf("it vouches for an empty log, or has acknowledged %d batches", r.acked)
		}
	}
}

var damages = flag.Int("damages", 600, "how many TestDamageIsNeverBelieved tries")

func TestDamageIsNeverBelieved(t *testing.T) {
	r := newRig(t)
	for txn := range uint64(60) {
		r.send(true, enter(txn, strings.Repeat(fmt.Sprint(txn), 50)), unprepare(txn/3*2))
		if txn%20 == 19 {
			r.must(r.Commit())
		}
	}
	byPosition := map[uint64]string{0: "none", r.sent: r.keys()}
	r.must(r.store.Close())
	whole, err := os.ReadFile(r.path)
	r.must(err)
	page, random, noticed := os.Getpagesize(), rand.New(rand.NewPCG(1, 1)), 0
	for i := range *damages {
		damaged, at := slices.Clone(whole), random.IntN(len(whole)/page)*page
		switch i % 4 {
		case 0:
			damaged[at+random.IntN(64)] ^= 1 << random.IntN(8)
		case 1:
			damaged[at+random.IntN(page)] ^= 1 << random.IntN(8)
		case 2:
			copy(damaged[at:at+page], whole[random.IntN(len(whole)/page)*page:])
		default:
			damaged = damaged[:at]
		}
		r.must(os.Remove(r.path))
		r.must(os.WriteFile(r.path, damaged, 0o600))
		if r.restart("cluster") != nil {
			noticed++
		}
		if position, _ := r.Position(0, r.number); r.keys() != byPosition[position] {
			t.Fatalf("damage %d gives, at position %d: %s", i, position, r.keys())
		}
	}
	if noticed < *damages/6 {
		t.Errorf("only %d were noticed, so the damage misses the data", noticed)
	}
}

// bbolt would go back to its other root, which lacks the last commit. A log on one disk has no other to show that.
func TestADamagedRootDoesNotUndoACommit(t *testing.T) {
	r := newRig(t)
	for txn, key := range []string{"a", "b"} {
		r.send(true, enter(uint64(txn), key))
		r.must(r.Commit())
	}
	r.must(r.store.Close())
	whole, err := os.ReadFile(r.path)
	r.must(err)
	wantAllOrNothing := func(what string, damage func(file []byte)) {
		t.Helper()
		damaged := slices.Clone(whole)
		damage(damaged)
		r.must(os.WriteFile(r.path, damaged, 0o600))
		if err := r.restart("cluster"); err == nil && r.keys() != "a b" {
			t.Errorf("with %s, the log has only %q", what, r.keys())
		}
	}
	const rootBytes = 80
	page := os.Getpagesize()
	for root := range 2 {
		for at := range rootBytes {
			wantAllOrNothing(fmt.Sprintf("a wrong bit in byte %d of root %d", at, root), func(file []byte) { file[root*page+at] ^= 1 })
		}
		wantAllOrNothing("a root of zeros", func(file []byte) { clear(file[root*page:][:page]) })
		wantAllOrNothing("the same root twice", func(file []byte) { copy(file[root*page:][:page], file[(1-root)*page:]) })
	}
}

// A check that took a sound file for damaged would lose both logs of every shard at once.
func TestASoundFileAlwaysLoads(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 1))
	for round := range 40 {
		r.number, r.sent = r.number+1, 0
		for range 1 + random.IntN(5) {
			for range random.IntN(300) {
				size := 1 << random.IntN(17)
				r.send(true, enter(random.Uint64N(300), strings.Repeat("k", size)), unprepare(random.Uint64N(300)))
			}
			r.must(errors.Join(r.Commit(), r.store.Shrink()))
		}
		if round%4 == 0 {
			r.DropObsolete(0, 1, r.number)
			r.must(errors.Join(r.Commit(), r.store.Shrink()))
		}
		r.wantAfterRestart(r.keys())
	}
}

func TestADamagedLogTakesNewOnes(t *testing.T) {
	r := newRig(t)
	r.must(os.WriteFile(r.path, []byte("no log"), 0o600))
	if r.restart("cluster") == nil {
		t.Fatal("the damage is not noticed")
	}
	r.send(true, enter(1, "a"))
	r.must(r.Commit())
	r.wantAfterRestart("a")
}

func TestTheFileShrinksWithWhatIsPrepared(t *testing.T) {
	r := newRig(t)
	r.send(true, enter(1, "a"), enter(2, "b"))
	for range 200 {
		r.send(true, change(2, strings.Repeat("k", 32<<10)))
	}
	r.must(r.Commit())
	r.send(true, unprepare(2))
	r.must(errors.Join(r.Commit(), r.store.Shrink()))
	if info, err := os.Stat(r.path); err != nil || info.Size() > 1<<20 {
		t.Errorf("the file has %d bytes: %v", info.Size(), err)
	}
	r.send(true, change(1, "c"))
	r.must(r.Commit())
	r.wantAfterRestart("a c")
}

func TestWhichFolderIsRestored(t *testing.T) {
	type holdings = []preparedlog.Holding
	for name, row := range map[string]struct {
		all      holdings
		position uint64
		returns  bool
	}{
		"the one that has come further": {holdings{{Position: 3}, {Position: 5}}, 5, true},
		"the one that is not empty":     {holdings{{Position: 3}, {}}, 3, true},
		"neither, if both are empty":    {holdings{{}, {}}, 0, false},
		"neither, beside a memory":      {holdings{{Position: 3}, {InMemory: true}}, 0, true},
		"a scratch node's":              {holdings{{Position: 3}, {Position: 5, Scratch: true}}, 5, true},
		"not on a scratch node's word":  {holdings{{Position: 3}, {Scratch: true}}, 0, false},
	} {
		if position, returns := preparedlog.Restorable(row.all), preparedlog.WillReturn(row.all); position != row.position || returns != row.returns {
			t.Errorf("%s: the position is %d, and it returns: %t", name, position, returns)
		}
	}
}
