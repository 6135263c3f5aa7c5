package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
)

// A write has two syncs. The node that makes the plan is no party, and the other's disk is the row's.
func TestWhatAPartysDiskDoesToAnInit(t *testing.T) {
	for name, test := range map[string]struct {
		takes       time.Duration
		fails, want error
	}{
		"each sync takes 2 s": {4 * time.Second, nil, nil},
		"it has stalled":      {time.Minute, nil, membership.ErrChanged},
		"it is full":          {0, errors.New("no space"), membership.ErrUnwritable},
	} {
		synctest.Test(t, func(t *testing.T) {
			log := slog.New(slog.DiscardHandler)
			party := New(Config{Self: record.Node{Addr: "party"}, Log: log, Save: func(membership.Disk) error { time.Sleep(test.takes); return test.fails }})
			maker := New(Config{Log: log, Ask: func(_ context.Context, _ string, r membership.Request) (membership.Report, error) {
				return party.Take(r)
			}})
			state := party.Report().State
			p, err := membership.PlanInit(record.Backup{Shards: 1}.First("test", []record.Node{state.Node}), []membership.State{state})
			must(t, err)
			err = maker.Carry(t.Context(), p)
			time.Sleep(time.Hour)
			if founded := party.Disk().Cluster.ID != ""; !errors.Is(err, test.want) || founded != (err == nil) {
				t.Errorf("%s: got %v, and a cluster was founded: %v", name, err, founded)
			}
		})
	}
}
