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

	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/server"
)

// A Node is what the lock server does not know about its node.
type Node struct {
	Name, Version string
	Server        *server.Server // nil until the node has joined
	LockMemory    int64
	LeaseLeft     time.Duration
	Shards, Owned int            // in the cluster, and of those this node's
	Standbys      map[int]string // by each shard of this node's: its standby's name, or nothing
	Zone          string
	Moves         uint64
	Trunks        int64     // on which it relays
	RelayedLinks  int64     // that reach it through others
	HighestEpoch  uint64    // of any shard in the cluster
	CertExpires   time.Time // zero without TLS

	HTTPMemory, HTTPMemoryLimit int64
	Offenders                   []callers.Offender

	Quorum, Ready, Draining bool
	Coordinator, Leader     bool
	Coordinators            int // that the cluster should have; 0 with an external etcd
}

// Handler serves /metrics. Scrapes that overlap share one call of read, and one page. That is made before any of it is sent,
// and is not compressed, so a scrape that is left unread holds nothing but its bytes.
func Handler(read func() Node, log *slog.Logger) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(Collector(read, log), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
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

// Collector has the node's own metrics, and none of its process.
func Collector(read func() Node, log *slog.Logger) prometheus.Collector { return collector{read, log} }

type collector struct {
	read func() Node
	log  *slog.Logger
}

// Describe names one metric, by which a registry can remove the collector, or refuse a second. It checks the rest in each scrape.
func (collector) Describe(ch chan<- *prometheus.Desc) { ch <- scrape }

var scrape = prometheus.NewDesc("rowlock_scrape", "", nil, nil)

func (c collector) Collect(ch chan<- prometheus.Metric) {
	// The registry calls this on a goroutine of its own, where a panic would end the node.
	defer func() {
		if p := recover(); p != nil {
			c.log.Error("panic in a scrape of the metrics", "panic", p, "stack", string(debug.Stack()))
			ch <- prometheus.NewInvalidMetric(scrape, errors.New("the scrape panicked; see the node's log"))
		}
	}()
	n, out := c.read(), sink(ch)
	out.add(prometheus.GaugeValue, "build_info", "The node's name and version.", 1,
		prometheus.Labels{"node": n.Name, "version": n.Version, "goversion": runtime.Version()})
	out.flag("ready", "Whether /readyz succeeds.", n.Ready)
	out.flag("quorum", "Whether a quorum of etcd has lately answered the node.", n.Quorum)
	out.flag("draining", "Whether the node is handing over its shards, or has.", n.Draining)
	out.flag("coordinator", "Whether the node votes in etcd.", n.Coordinator)
	out.flag("coordinator_leader", "Whether the node leads etcd.", n.Leader)
	out.gauge("coordinators", "The coordinators that the cluster should have; 0 with an external etcd.", float64(n.Coordinators))
	out.gauge("lease_left_seconds", "What is left of the node's lease. At 0 it grants nothing.", n.LeaseLeft.Seconds())
	out.gauge("cluster_shards", "The shards of the whole cluster.", float64(n.Shards))
	out.gauge("epochs_left", "How many more times the shard with the highest epoch can get a new owner.", float64(wire.MaxEpoch-n.HighestEpoch))
	out.gauge("owned_shards", "The shards that this node should serve.", float64(n.Owned))
	out.gauge("lock_memory_limit_bytes", "The most memory that the node spends on locks.", float64(n.LockMemory))
	out.counter("moves_total", "Shards that the node has handed over with their locks.", n.Moves)
	out.gauge("relayed_links", "Clients that reach the node through relays, because it had too many packets.", float64(n.RelayedLinks))
	out.gauge("trunks", "Owners for which the node is a relay.", float64(n.Trunks))
	out.gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires; 0 without TLS.", float64(max(0, n.CertExpires.Unix())))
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

type sink chan<- prometheus.Metric

func (out sink) standbys(n Node) {
	out.add(prometheus.GaugeValue, "zone_info", "The node's zone.", 1, prometheus.Labels{"zone": strings.ToValidUTF8(n.Zone, "?")})
	without := 0
	for shard, standby := range n.Standbys {
		if standby == "" {
			without++
			continue
		}
		out.add(prometheus.GaugeValue, "shard_standby_info", "The node that would take the shard over from this one.", 1,
			prometheus.Labels{"shard": strconv.Itoa(shard), "standby": standby})
	}
	out.gauge("shards_without_standby", "The shards of this node that have no standby.", float64(without))
}

func (out sink) callers(n Node) {
	out.gauge("http_memory_bytes", "Memory charged to callers over HTTP: their connections, requests and transactions.", float64(n.HTTPMemory))
	out.gauge("http_memory_limit_bytes", "The most memory that the node spends on callers over HTTP.", float64(n.HTTPMemoryLimit))
	for _, o := range n.Offenders {
		out.add(prometheus.CounterValue, "caller_limited_total", "Times that a caller was refused, slowed or cut off. Only the latest 64 series are kept.",
			float64(o.Times), prometheus.Labels{"caller": strings.ToValidUTF8(o.Caller, "?"), "reason": o.Reason})
	}
}

func (out sink) state(s server.Stats) {
	out.gauge("serving_shards", "The shards that this node serves.", float64(len(s.Shards)))
	out.gauge("lock_memory_bytes", "Lock memory in use.", float64(s.Memory))
	out.gauge("lock_memory_peak_bytes", "The most lock memory that has been in use.", float64(s.PeakMemory))
	out.gauge("transactions", "Open transactions, counted once in each shard that they use.", float64(s.Txns))
	out.gauge("waiting_calls", "Calls that are waiting.", float64(s.Waiters))
	out.gauge("awaiting_admission_calls", "Of the waiting calls, those that have yet to be admitted to their table.", float64(s.Outside))
	out.gauge("clients", "Clients that are connected, or still hold locks.", float64(s.Clients))
	for _, shard := range s.Shards {
		labels := prometheus.Labels{"shard": strconv.Itoa(shard.Shard)}
		out.add(prometheus.CounterValue, "shard_calls_total", "Calls for locks, since the shard came to this node.", float64(shard.Calls), labels)
		out.add(prometheus.GaugeValue, "shard_waiting_calls", "Calls that are waiting in the shard.", float64(shard.Waiters), labels)
		out.add(prometheus.GaugeValue, "shard_epoch", "The shard's epoch, which rises with each new owner.", float64(shard.Epoch), labels)
	}
}

func (out sink) counts(c owner.Counts) {
	out.counter("calls_total", "Calls for locks.", c.Calls)
	out.counter("waits_total", "Calls that had to wait.", c.Waits)
	out.counter("gap_waits_total", "Calls that had to wait only because of a coarsened range.", c.GapWaits)
	out.counter("timeouts_total", "Waits that their callers gave up, at a timeout or a cancellation.", c.GivenUp)
	out.counter("coarsenings_total", "Times that a transaction's keys were replaced by a range.", c.Coarsenings)
	out.counter("refused_calls_total", "Calls refused for a table's exact limit, or for want of lock memory.", c.Refused)
	out.counter("deadlocks_total", "Deadlocks whose victim was waiting here.", c.Deadlocks)
	out.counter("yields_total", "Transactions that yielded because a call waited for them here.", c.Yields)
	out.counter("queue_reorders_total", "Cycles resolved by changing the order of a queue, with no victim.", c.Passes)
	out.counter("probes_total", "Messages sent to the coordinators that search for deadlocks.", c.Probes)
	out.counter("reaped_transactions_total", "Transactions whose client's lease ran out, counted once in each shard.", c.Reaped)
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
	desc := prometheus.NewDesc("rowlock_wait_seconds", "How long calls waited, of those that had to and no longer do.", nil, nil)
	out <- prometheus.MustNewConstHistogram(desc, total, times.Sum.Seconds(), buckets)
}

func (out sink) unreachable(srv *server.Server) {
	var total uint64
	for addr, n := range srv.UnreachableReports() {
		total += n
		out.add(prometheus.CounterValue, "owner_unreachable_reports_total", "The same reports, by the address of the shard's owner.", float64(n), prometheus.Labels{"owner": addr})
	}
	out.counter("unreachable_reports_total", "Times that a client has asked this node about a shard that it cannot reach.", total)
}

func (out sink) jams(jams []owner.Jam) {
	var longest time.Duration
	if len(jams) > 0 {
		longest = jams[0].Lasted
	}
	out.gauge("jammed_tables", "Tables that have kept calls awaiting admission for a second or more, without a break.", float64(len(jams)))
	out.gauge("longest_jam_seconds", "How long the longest of those jams has lasted; 0 if there is none.", longest.Seconds())
}

func (out sink) add(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	desc := prometheus.NewDesc("rowlock_"+name, help, nil, labels)
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	out <- metric
}

func (out sink) gauge(name, help string, value float64) {
	out.add(prometheus.GaugeValue, name, help, value, nil)
}

func (out sink) counter(name, help string, value uint64) {
	out.add(prometheus.CounterValue, name, help, float64(value), nil)
}

func (out sink) flag(name, help string, on bool) {
	value := 0.0
	if on {
		value = 1
	}
	out.gauge(name, help, value)
}
