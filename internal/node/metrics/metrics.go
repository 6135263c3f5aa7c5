// Package metrics shows a node to Prometheus.
//
//	rowlock_shard_calls_total{shard="7"} 120345
//
// # Rules
//
//  1. Everything is read when it is scraped, so a lock pays nothing for it.
//  2. The only labels with many values are the shard, the owner and the caller. Keys are for the rowlock command to show,
//     as are all tables but the busiest, and all transactions but the few at the root of a convoy.
//  3. Any client may read the metrics, so they never have a key or a transaction's label.
package metrics

import (
	"bytes"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"

	"rowlock/internal/core/held"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/renewal"
	"rowlock/internal/node/server"
)

// A Node is what the lock server does not know about its node.
type Node struct {
	Name, Version string
	Server        *server.Server // nil until the node has joined
	LockMemory    int64
	LeaseLeft     time.Duration
	Lease         renewal.Tally
	Shards, Owned int            // in the cluster, and of those this node's
	Standbys      map[int]string // by each shard of this node's: its standby's name, or nothing
	Lost          int            // in the cluster
	Sickness      string         // what the other nodes have seen, if this one is sick
	Zone          string
	Moves         uint64
	Trunks        int64     // on which it relays
	RelayedLinks  int64     // that reach it through others
	HighestEpoch  uint64    // of any shard in the cluster
	CertExpires   time.Time // zero without TLS

	HTTPMemory, HTTPMemoryLimit int64
	Offenders                   []callers.Offender

	Quorum, Ready, Draining bool
	Closed                  bool // the cluster is
	Coordinator, Leader     bool
	Coordinators            int // that the cluster should have; 0 with an external etcd
}

// Handler serves /metrics. Scrapes that overlap share one call of read, and one page. That is made before any of it is sent,
// and is not compressed, so a scrape that is left unread holds nothing but its bytes.
func Handler(read func() Node, log *slog.Logger) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{read, log, describeTo(registry)}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	var scrapes singleflight.Group
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		page, err, _ := scrapes.Do("", func() (any, error) { return render(registry) })
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
		_, _ = w.Write(page.([]byte))
	})
}

func render(registry *prometheus.Registry) ([]byte, error) {
	families, err := registry.Gather()
	var page bytes.Buffer
	for i := 0; i < len(families) && err == nil; i++ {
		_, err = expfmt.MetricFamilyToText(&page, families[i])
	}
	return page.Bytes(), err
}

// Register adds the node's own metrics to a registry, and none of its process. It returns what to unregister.
func Register(registry prometheus.Registerer, read func() Node, log *slog.Logger) (prometheus.Collector, error) {
	c := collector{read, log, describeTo(registry)}
	return c, registry.Register(c)
}

type collector struct {
	read  func() Node
	log   *slog.Logger
	descs map[*descriptor]*prometheus.Desc
}

func (c collector) Describe(ch chan<- *prometheus.Desc) {
	for _, desc := range c.descs {
		ch <- desc
	}
}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	// The registry calls this on a goroutine of its own, where a panic would end the node.
	defer func() {
		if p := recover(); p != nil {
			c.log.Error("panic in a scrape of the metrics", "panic", p, "stack", string(debug.Stack()))
			ch <- prometheus.NewInvalidMetric(c.descs[buildInfo], errors.New("the scrape panicked; see the node's log"))
		}
	}()
	n, out := c.read(), sink{ch, c.descs}
	out.add(prometheus.GaugeValue, buildInfo, 1, n.Name, n.Version, runtime.Version())
	out.flag(ready, n.Ready)
	out.flag(quorum, n.Quorum)
	out.flag(draining, n.Draining)
	out.add(prometheus.GaugeValue, sick, float64(min(len(n.Sickness), 1)), n.Sickness)
	out.flag(clusterClosed, n.Closed)
	out.flag(coordinator, n.Coordinator)
	out.flag(coordinatorLeader, n.Leader)
	out.gauge(coordinators, float64(n.Coordinators))
	out.gauge(leaseLeftSeconds, n.LeaseLeft.Seconds())
	out.flag(quickLease, n.Lease.Quick)
	out.counter(leaseLapsesTotal, n.Lease.Lapses)
	out.counter(falseSuspicionsTotal, n.Lease.FalseSuspicions)
	out.gauge(clusterShards, float64(n.Shards))
	out.gauge(lostShards, float64(n.Lost))
	out.gauge(epochsLeft, float64(wire.MaxEpoch-n.HighestEpoch))
	out.gauge(ownedShards, float64(n.Owned))
	out.gauge(lockMemoryLimitBytes, float64(n.LockMemory))
	out.counter(movesTotal, n.Moves)
	out.gauge(relayedLinks, float64(n.RelayedLinks))
	out.gauge(trunks, float64(n.Trunks))
	out.gauge(certificateExpiryTimestampSeconds, float64(max(0, n.CertExpires.Unix())))
	out.standbys(n)
	out.callers(n)
	if n.Server != nil {
		stats := n.Server.Stats()
		out.state(stats)
		out.counts(stats.Counts)
		out.waits(n.Server)
		out.unreachable(n.Server)
		out.jams(n.Server.Jams())
		out.survey(n.Server)
		out.tables(n.Server)
		out.prepared(n.Server)
	}
}

type sink struct {
	ch    chan<- prometheus.Metric
	descs map[*descriptor]*prometheus.Desc
}

func (out sink) standbys(n Node) {
	out.add(prometheus.GaugeValue, zoneInfo, 1, strings.ToValidUTF8(n.Zone, "?"))
	without := 0
	for shard, standby := range n.Standbys {
		if standby == "" {
			without++
			continue
		}
		out.add(prometheus.GaugeValue, shardStandbyInfo, 1, strconv.Itoa(shard), standby)
	}
	out.gauge(shardsWithoutStandby, float64(without))
}

func (out sink) callers(n Node) {
	out.gauge(httpMemoryBytes, float64(n.HTTPMemory))
	out.gauge(httpMemoryLimitBytes, float64(n.HTTPMemoryLimit))
	for _, o := range n.Offenders {
		out.add(prometheus.CounterValue, callerLimitedTotal, float64(o.Times), strings.ToValidUTF8(o.Caller, "?"), o.Reason)
	}
}

func (out sink) state(s server.Stats) {
	out.gauge(servingShards, float64(len(s.Shards)))
	out.gauge(lockMemoryBytes, float64(s.Memory))
	out.gauge(lockMemoryPeakBytes, float64(s.PeakMemory))
	out.gauge(transactions, float64(s.Txns))
	out.gauge(waitingCalls, float64(s.Waiters))
	out.gauge(awaitingAdmissionCalls, float64(s.Outside))
	out.gauge(clients, float64(s.Clients))
	out.counter(clientRefusalsTotal, s.ClientOverload.Refusals)
	out.add(prometheus.CounterValue, clientBehindSecondsTotal, s.ClientOverload.Behind.Seconds())
	for _, shard := range s.Shards {
		label := strconv.Itoa(shard.Shard)
		out.add(prometheus.CounterValue, shardCallsTotal, float64(shard.Calls), label)
		out.add(prometheus.GaugeValue, shardWaitingCalls, float64(shard.Waiters), label)
		out.add(prometheus.GaugeValue, shardEpoch, float64(shard.Epoch), label)
	}
}

func (out sink) counts(c owner.Counts) {
	out.counter(callsTotal, c.Calls)
	out.counter(waitsTotal, c.Waits)
	out.counter(gapWaitsTotal, c.GapWaits)
	out.counter(timeoutsTotal, c.GivenUp)
	out.counter(coarseningsTotal, c.Coarsenings)
	for cause, n := range c.Coarsened {
		out.add(prometheus.CounterValue, coarsenedHoldingsTotal, float64(n), held.Cause(cause).String())
	}
	out.counter(refusedCallsTotal, c.Refused)
	out.counter(deadlocksTotal, c.Deadlocks)
	out.counter(yieldsTotal, c.Yields)
	out.counter(queueReordersTotal, c.Passes)
	out.counter(probesTotal, c.Probes)
	out.counter(reapedTransactionsTotal, c.Reaped)
}

func (out sink) waits(srv *server.Server) {
	times := srv.WaitTimes()
	buckets, total := map[float64]uint64{}, uint64(0)
	for i, n := range times.Counts {
		total += n
		if i < owner.WaitBuckets {
			buckets[owner.WaitBound(i).Seconds()] = total
		}
	}
	out.ch <- prometheus.MustNewConstHistogram(out.descs[waitSeconds], total, times.Sum.Seconds(), buckets)
}

func (out sink) unreachable(srv *server.Server) {
	var total uint64
	for addr, n := range srv.UnreachableReports() {
		total += n
		out.add(prometheus.CounterValue, ownerUnreachableReportsTotal, float64(n), addr)
	}
	out.counter(unreachableReportsTotal, total)
}

func (out sink) jams(jams []owner.Jam) {
	var longest time.Duration
	if len(jams) > 0 {
		longest = jams[0].Lasted
	}
	out.gauge(jammedTables, float64(len(jams)))
	out.gauge(longestJamSeconds, longest.Seconds())
}

func (out sink) add(kind prometheus.ValueType, desc *descriptor, value float64, labels ...string) {
	metric, err := prometheus.NewConstMetric(out.descs[desc], kind, value, labels...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(out.descs[desc], err)
	}
	out.ch <- metric
}

func (out sink) gauge(desc *descriptor, value float64) {
	out.add(prometheus.GaugeValue, desc, value)
}

func (out sink) counter(desc *descriptor, value uint64) {
	out.add(prometheus.CounterValue, desc, float64(value))
}

func (out sink) flag(desc *descriptor, on bool) {
	value := 0.0
	if on {
		value = 1
	}
	out.gauge(desc, value)
}
