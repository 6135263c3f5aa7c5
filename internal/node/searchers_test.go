package node_test

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"syscall"
	"testing"

	"rowlock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

// wantCycleEnded has two transactions wait for each other, one in each table.
func (c cluster) wantCycleEnded(client *rowlock.Client, tables [2]rowlock.Table) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	first, _ := c.hold(client, tables[0])
	second, _ := c.hold(client, tables[1])
	won := make(chan error)
	go func() {
		_, err := first.Lock(ctx, tables[1], rowlock.Exclusive, rowlock.Int(1))
		won <- errors.Join(err, first.Release(ctx))
	}()
	if _, err := second.Lock(ctx, tables[0], rowlock.Exclusive, rowlock.Int(1)); !errors.Is(err, rowlock.ErrDeadlock) {
		c.Errorf("the younger has got %v", err)
	}
	c.must(errors.Join(second.Release(ctx), <-won))
}

func TestASingleNodeSearchesForCycles(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	p := c.newProcess().run("--single")
	p.awaitReady(1)
	c.wantCycleEnded(c.dialSeeds(p.addr), [2]rowlock.Table{0, 1})
}

func TestThoseThatGrantLeasesSearchForCycles(t *testing.T) {
	withEachKindOfEtcd(t, 4, nil, func(_ *testing.T, c cluster, _ func()) {
		c.awaitEven()
		c.wantCycleEnded(c.dial(), [2]rowlock.Table{0, 1})
	})
}

func TestACycleEndsWhileTheFirstSearcherIsPaused(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	c.awaitEven()
	first := slices.Index(c.Seeds(), slices.Min(c.Seeds()))
	tables := slices.DeleteFunc([]rowlock.Table{0, 1, 2}, func(table rowlock.Table) bool { return index(c.owner(0, table).Node) == first })
	client := c.dialVia((first + 1) % 3)
	c.must(c.Signal(first, syscall.SIGSTOP))
	defer func() { c.must(c.Signal(first, syscall.SIGCONT)) }()
	for range 3 {
		c.wantCycleEnded(client, [2]rowlock.Table(tables))
	}
}

func TestANodeRelaysFeedsOnlyToOwners(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	c.awaitEven()
	relay := func(to string) (*api.Link, error) {
		return c.admin.Upgrade(t.Context(), c.addr(0), "/v1/node/feed/relay?"+url.Values{"from": {"test"}, "to": {to}}.Encode(), "rowlock-feed")
	}
	link, err := relay(c.addr(1))
	c.must(err)
	defer link.Close()
	for pinged, announced := false, false; !pinged || !announced; {
		var report wire.Report
		if err := link.Receive(&report); err != nil || !report.Ping && report.Epoch == 0 {
			t.Fatalf("the owner has sent %v, %v", &report, err)
		}
		pinged, announced = pinged || report.Ping, announced || report.Epoch > 0
	}
	_, err = relay(c.Nodes()[1].HTTP)
	if refusal, is := errors.AsType[*api.Error](err); !is || refusal.Status != http.StatusBadRequest {
		t.Errorf("a relay to an address that is no owner's: %v", err)
	}
}
