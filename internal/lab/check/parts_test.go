package check

import (
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/history"
)

// lawless records ten minutes of a service that grants anything, with fences that sometimes fall.
// With coldKey, at their start and again at their end another key is granted with the same fence.
func lawless(t *testing.T, coldKey bool) (dir string) {
	dir, r, now := t.TempDir(), rand.New(rand.NewPCG(1, 2)), clock.Time(time.Hour)
	w, err := history.CreateTimed(filepath.Join(dir, "a"+history.Suffix), history.Settings{}, func() clock.Time { return now })
	if err != nil {
		t.Fatal(err)
	}
	var seq uint64
	begin := func(key, fence int64) history.TxnID {
		seq++
		id := history.TxnID{Client: 1, Seq: seq}
		w.Add(&history.Event{Kind: history.Ask, Txn: id, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(key)}})
		w.Add(&history.Event{Kind: history.Answer, Txn: id, Fence: fence, Waited: time.Duration(r.IntN(2))})
		return id
	}
	end := func(id history.TxnID) {
		for _, kind := range []history.Kind{history.Checked, history.Release, history.Released} {
			w.Add(&history.Event{Kind: kind, Txn: id})
		}
	}
	var lanes [8]history.TxnID
	for step := range int64(12_000) {
		if now = now.Add(50 * time.Millisecond); coldKey && step%11_999 == 0 {
			end(begin(-1, 1))
		}
		// The last lanes are seldom drawn, so their transactions run across the cuts.
		lane := min(r.IntN(len(lanes)), r.IntN(len(lanes)))
		end(lanes[lane])
		lanes[lane] = begin(r.Int64N(6), step+r.Int64N(5))
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestPartsGiveTheReportOfTheWhole(t *testing.T) {
	for _, coldKey := range []bool{false, true} {
		dir := lawless(t, coldKey)
		open := func() *history.Merge {
			m, err := history.Open(dir)
			if err != nil {
				t.Fatal(err)
			}
			return m
		}
		whole, err := Run(t.Context(), open(), 0)
		if err != nil || whole.Verdicts[Exclusion].Violations == 0 || whole.Verdicts[Fences].Violations == 0 || whole.Verdicts[Freed].Violations == 0 {
			t.Fatal(whole, err)
		}
		joined, err := runInParts(t.Context(), open(), 0, 5)
		if whole.Parts = joined.Parts; err != nil || !reflect.DeepEqual(whole, joined) {
			t.Fatalf("whole:\n%v\nin %d parts:\n%v\n%v", whole, joined.Parts, joined, err)
		}
	}
}
