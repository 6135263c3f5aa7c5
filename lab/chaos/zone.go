package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/node/api"
	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// ZoneLoss pauses every node of one zone while settlements run, and short transactions go through Run. Then it brings the zone back.
type ZoneLoss struct {
	Config
	Settlements int
	Rows        int64 // of each
	Silence     time.Duration
	Leader      bool // pick the zone of the node that leads etcd; otherwise never that one
}

// A ZoneLossResult says what that cost.
type ZoneLossResult struct {
	Zone       string
	LostShards []int
	Recovery   time.Duration // until the last of them granted a lock again
	Spread     time.Duration // from the zone's return until it had its share again, and every standby was in another zone than its owner

	Settled, StartedOver int           // settlements
	Committed, Failed    int           // short transactions
	Slowest              time.Duration // of those, from when it was due
	Failure              string        // the first
	Report               *check.Report

	mu sync.Mutex
}

// Run runs the drill.
func (z ZoneLoss) Run(ctx context.Context) (r *ZoneLossResult, err error) {
	if z.Zones < 3 || z.Nodes%z.Zones != 0 {
		return nil, errors.New("the drill needs at least 3 zones, with as many nodes in each")
	}
	r = &ZoneLossResult{}
	r.Report, err = z.drill(ctx, func(s stage) error {
		ctx, cancel := context.WithTimeout(ctx, z.Silence+2*recovery)
		defer cancel()
		var traffic sync.WaitGroup
		defer traffic.Wait()
		traffic.Go(func() {
			env := workload.Env{Clients: []workload.Client{history.Retrier{Recorder: s.client.Recorder}}, Seed: z.Seed, Start: clock.Now(),
				End: clock.Now().Add(warmUp + beforeFault + z.Silence + afterFault), Report: r.count}
			day := workload.Day(z.Rate, s.client.shards)
			day.Retry = true
			day.With(workload.Settlements(slices.Repeat([]int64{z.Rows}, z.Settlements)...)...).Run(ctx, &env)
		})
		workload.Sleep(ctx, warmUp+beforeFault)
		if err := z.silence(ctx, s, r); err != nil {
			return err
		}
		r.Spread, err = awaitSpread(ctx, s.Seeds()[0], z.Zones)
		return err
	})
	return r, err
}

func (z ZoneLoss) silence(ctx context.Context, s stage, r *ZoneLossResult) error {
	status, err := api.Client{}.Status(ctx, s.Seeds()[0])
	leader := slices.IndexFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Leader })
	if err != nil || leader < 0 || len(status.Nodes) != z.Nodes {
		return cmp.Or(err, errors.New("the cluster was not whole before the fault: "+status.Problem))
	}
	nodes := z.zoneOf(leader + 1)
	if z.Leader {
		nodes = z.zoneOf(leader)
	}
	signal := func(sig os.Signal) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, s.Signal(node, sig))
		}
		return err
	}
	for _, node := range nodes {
		r.Zone, r.LostShards = status.Nodes[node].Zone, append(r.LostShards, status.Nodes[node].Shards...)
	}
	s.noteFault("pause-zone", history.Event{Note: r.Zone}) // it never ends, since the shards move back afterwards
	back := time.Now().Add(z.Silence)
	if err = signal(syscall.SIGSTOP); err == nil {
		r.Recovery, err = s.client.awaitShards(ctx, r.LostShards)
	}
	workload.Sleep(ctx, time.Until(back))
	return errors.Join(err, signal(syscall.SIGCONT))
}

func awaitSpread(ctx context.Context, addr string, zones int) (time.Duration, error) {
	for began := time.Now(); workload.Sleep(ctx, 100*ms); {
		if status, err := (api.Client{}).Status(ctx, addr); err == nil && status.Ready && isSpread(status, zones) {
			return time.Since(began), nil
		}
	}
	return 0, errors.New("the shards and their standbys did not spread over the zones again")
}

// isSpread allows each node one shard more or less than another.
func isSpread(status api.Status, zones int) bool {
	zoneOf, shards := map[int]string{}, map[string]int{}
	for _, n := range status.Nodes {
		shards[n.Zone] += len(n.Shards)
		for _, shard := range n.Shards {
			zoneOf[shard] = n.Zone
		}
	}
	for _, n := range status.Nodes {
		if slices.ContainsFunc(n.StandbyOf, func(shard int) bool { return zoneOf[shard] == n.Zone }) {
			return false
		}
	}
	counts := slices.Collect(maps.Values(shards))
	return len(counts) == zones && slices.Min(counts) > 0 && slices.Max(counts)-slices.Min(counts) <= len(status.Nodes)/zones
}

func (r *ZoneLossResult) count(o workload.Outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case o.Class == workload.SettleCall:
	case o.Class == workload.Settling && o.Err == nil:
		r.Settled++
	case o.Class == workload.Settling:
		r.StartedOver++
	case o.Err == nil:
		r.Committed, r.Slowest = r.Committed+1, max(r.Slowest, o.Released.Sub(o.Due))
	default:
		r.Failed++
	}
	if o.Err != nil && r.Failure == "" {
		r.Failure = fmt.Sprint(o.Class, ": ", o.Err)
	}
}

// Held reports whether nothing failed.
func (r *ZoneLossResult) Held() bool { return r.Report.Held() && r.Failure == "" }

func (r *ZoneLossResult) String() string {
	s := fmt.Sprintf("zone %s fell silent with %d shards, which served again after %v\n%d settlements finished, and %d started over\n"+
		"%d short transactions committed and %d failed; the slowest took %v\nthe cluster had spread out %v after the zone was back\n",
		r.Zone, len(r.LostShards), r.Recovery.Round(ms), r.Settled, r.StartedOver, r.Committed, r.Failed, r.Slowest.Round(ms), r.Spread.Round(ms))
	if r.Failure != "" {
		s += "the first FAILURE: " + r.Failure + "\n"
	}
	return s + "\n" + r.Report.String()
}
