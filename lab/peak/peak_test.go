package peak

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/lab/history"
	"rowlock/lab/workload"
	"rowlock/server"
)

func TestADayOfTwoGeneratorsIsGatheredAndJudgedAsOne(t *testing.T) {
	node, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Single: true, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	folder, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	gatherer := httptest.NewServer(Gather(folder))
	defer gatherer.Close()

	day := Day{Start: time.Now().Add(time.Second), Duration: time.Second, Seed: 1, Parts: 2, Clients: 5, Rate: 200, Tables: 4, Rows: 1, Fees: 20}
	var all sync.WaitGroup
	for part := range day.Parts {
		g := Generator{Day: day, Part: part, Seeds: []string{node.Addr()}, Dir: t.TempDir(), Reference: history.ThisMachine()}
		all.Go(func() {
			if err := g.Run(t.Context()); err != nil {
				t.Error(err)
			} else if err := g.Send(t.Context(), gatherer.Listener.Addr().String()); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()

	dir := filepath.Join(folder.Name(), fmt.Sprint(day.Start.Unix()))
	r, err := Merge(dir, Faults{})
	if err == nil {
		r.History, err = r.Faults.Check(t.Context(), dir, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	due := r.All.Acquire.Count()
	if !r.isWhole() || due < 150 || due > 250 || r.All.FeesOffered == 0 || int64(r.History.Transactions) < due-r.All.Acquire.Failed {
		t.Errorf("about 200 transactions should have been tallied and checked:\n%s%v", r.Timeline(), r)
	}
}

func TestVerdictCountsLiveClientsAndOnlyThose(t *testing.T) {
	at := func(seconds float64) clock.Time { return clock.Time(seconds * float64(time.Second)) }
	short := func(due, ended float64, err error) workload.Outcome {
		return workload.Outcome{Class: workload.Bystander, Due: at(due), Begun: at(due), Acquired: at(ended), Released: at(ended), Err: err}
	}
	lostSettlement := func(ended float64) workload.Outcome {
		return workload.Outcome{Class: workload.Settling, Released: at(ended), Err: rowlock.ErrAborted}
	}
	for name, c := range map[string]struct {
		zone    string
		parts   int
		outcome workload.Outcome
		held    bool
	}{
		"just in time":                            {"a", 2, short(10, 13, nil), true},
		"a generator is missing":                  {"a", 3, short(10, 13, nil), false},
		"late":                                    {"a", 2, short(10, 13.01, nil), false},
		"failed":                                  {"a", 2, short(10, 10, rowlock.ErrUnavailable), false},
		"overtaken by its own zone's silence":     {"b", 2, short(7.5, 15, rowlock.ErrAborted), true},
		"late before its zone fell silent":        {"b", 2, short(6.5, 15, nil), false},
		"a settlement starts over":                {"a", 2, lostSettlement(11), false},
		"a silent settlement starts over":         {"b", 2, lostSettlement(11), true},
		"a settlement starts over before silence": {"b", 2, lostSettlement(9), false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			for part, zone := range []string{"a", "b"} {
				g := Generator{Day: Day{Duration: 20 * time.Second, Parts: c.parts}, Part: part, Zone: zone, Dir: dir}
				tally := newTally(g, 0)
				tally.add(short(1, 1.001, nil))
				if zone == c.zone {
					tally.add(c.outcome)
				}
				if err := tally.save(g.path(tallySuffix)); err != nil {
					t.Fatal(err)
				}
			}
			r, err := Merge(dir, Faults{SilentZone: "b", From: 10 * time.Second, Until: 15 * time.Second})
			if err != nil || r.Held() != c.held {
				t.Errorf("Held should be %v: %v %v", c.held, err, r)
			}
		})
	}
}
