package server_test

import (
	"context"
	"errors"
	"log/slog"
	"runtime/metrics"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/suite"
	"rowlock/server"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func single(t *testing.T) server.Config {
	return server.Config{Dir: t.TempDir(), Single: true, Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)}
}

func freeAddr(t *testing.T) string {
	ports, claim, err := local.Reserve()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	return ports.Addr
}

func start(t *testing.T, config server.Config) *server.Node {
	t.Helper()
	node, err := server.Start(soon(t), config)
	must(t, err)
	t.Cleanup(func() { must(t, node.Close()) })
	return node
}

func dial(t *testing.T, addrs ...string) *rowlock.Client {
	t.Helper()
	client, err := rowlock.Dial(soon(t), addrs, rowlock.WithLease(time.Minute))
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func fence(t *testing.T, txn *rowlock.Txn) int64 {
	t.Helper()
	grant, err := txn.Lock(soon(t), 1, rowlock.Exclusive, rowlock.Int(7))
	must(t, err)
	return grant.Fence
}

func hasMetricsOfANode(t *testing.T, g prometheus.Gatherer) bool {
	families, err := g.Gather()
	must(t, err)
	for _, f := range families {
		if f.GetName() == "rowlock_calls_total" {
			return true
		}
	}
	return false
}

func settingsOfTheRuntime() (values []uint64) {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	for _, s := range samples {
		values = append(values, s.Value.Uint64())
	}
	return values
}

type lineCount struct{ atomic.Int64 }

func (c *lineCount) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func TestANodeUsesItsCallersLoggerAndRegistryAndNoGlobalOnes(t *testing.T) {
	var own, global lineCount
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&global, nil)))
	registry, before := prometheus.NewRegistry(), settingsOfTheRuntime()
	config := single(t)
	config.Logger, config.Registry = slog.New(slog.NewTextHandler(&own, &slog.HandlerOptions{Level: slog.LevelDebug})), registry

	node := start(t, config)
	txn := dial(t, node.Addr()).Begin()
	fence(t, txn)
	must(t, txn.Release(soon(t)))
	if !hasMetricsOfANode(t, registry) || hasMetricsOfANode(t, prometheus.DefaultGatherer) {
		t.Error("the metrics are not in the caller's registry alone")
	}
	if after := settingsOfTheRuntime(); !slices.Equal(before, after) {
		t.Errorf("the runtime's settings went from %v to %v", before, after)
	}

	must(t, node.Close())
	if own.Load() == 0 || global.Load() != 0 {
		t.Errorf("the caller's logger got %d lines, and the default one %d", own.Load(), global.Load())
	}
	if hasMetricsOfANode(t, registry) {
		t.Error("a closed node is still in the registry")
	}
	if err := node.Ready(soon(t)); !errors.Is(err, server.ErrClosed) {
		t.Errorf("Ready of a closed node gave %v", err)
	}
}

func TestAPedanticRegistryAcceptsANodesMetrics(t *testing.T) {
	registry, config := prometheus.NewPedanticRegistry(), single(t)
	config.Registry = registry
	start(t, config)
	_, err := registry.Gather()
	must(t, err)
}

func TestANodeOutlivesTheContextOfItsStart(t *testing.T) {
	ctx, cancel := context.WithCancel(soon(t))
	node, err := server.Start(ctx, single(t))
	cancel()
	must(t, err)
	t.Cleanup(func() { node.Close() })
	fence(t, dial(t, node.Addr()).Begin())
	must(t, node.Err())
}

func TestStartSaysWhatIsWrongAndLeavesNothingRunning(t *testing.T) {
	first := single(t)
	first.Registry = prometheus.NewRegistry()
	running := start(t, first)
	for want, spoil := range map[string]func(*server.Config){
		"needs a data folder":    func(c *server.Config) { c.Dir = "" },
		"in use":                 func(c *server.Config) { c.Dir = first.Dir },
		"cannot listen":          func(c *server.Config) { c.Listen = running.Addr() },
		"cannot register":        func(c *server.Config) { c.Registry = first.Registry },
		"may listen on port 0":   func(c *server.Config) { c.Single, c.Cluster = false, "ledger" },
		"a Capacity or NoShards": func(c *server.Config) { c.Capacity, c.NoShards = 2, true },
		"at least 1 MiB":         func(c *server.Config) { c.LockMemory = 2 },
		"want host:port":         func(c *server.Config) { c.Listen = "7400" },
	} {
		config := single(t)
		spoil(&config)
		if _, err := server.Start(soon(t), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := server.Start(ended, single(t)); !errors.Is(err, context.Canceled) {
		t.Errorf("a start that was cancelled gave %v", err)
	}
}

func TestAClosedNodeStartsAgainFromItsFolderWithHigherFences(t *testing.T) {
	config := single(t)
	config.Listen = freeAddr(t)
	var last int64
	for range 2 {
		node := start(t, config)
		txn := dial(t, node.Addr()).Begin()
		if next := fence(t, txn); next <= last {
			t.Errorf("fence %d follows %d", next, last)
		} else {
			last = next
		}
		must(t, txn.Release(soon(t)))
		must(t, node.Close())
	}
}

func TestNodesOfOneProcessFoundAClusterAndCloseHandsOverItsLocks(t *testing.T) {
	suite.Long(t)
	addrs := []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	var nodes []*server.Node
	for _, addr := range addrs {
		nodes = append(nodes, start(t, server.Config{Dir: t.TempDir(), Listen: addr, Cluster: "ledger", Join: addrs, Logger: slog.New(slog.DiscardHandler)}))
	}
	must(t, nodes[0].Init(soon(t), addrs, server.Founding{Shards: 6}))
	for _, node := range nodes {
		must(t, node.Ready(soon(t)))
	}
	client := dial(t, addrs...)
	holder := client.Begin()
	for table := range rowlock.Table(6) {
		_, err := holder.Lock(soon(t), table, rowlock.Exclusive, rowlock.Int(7))
		must(t, err)
	}

	must(t, nodes[0].Close())
	must(t, holder.Validate(soon(t)))
	for table := range rowlock.Table(6) {
		if _, err := client.Begin().TryLock(soon(t), table, rowlock.Exclusive, rowlock.Int(7)); !errors.Is(err, rowlock.ErrConflict) {
			t.Errorf("a key that is held in table %d gave %v", table, err)
		}
	}
}

func TestARegistrysLabelMayHaveTheNameOfOneOfTheNodes(t *testing.T) {
	for _, label := range []string{"node", "shard", "owner"} {
		registry, config := prometheus.NewPedanticRegistry(), single(t)
		config.Registry = prometheus.WrapRegistererWith(prometheus.Labels{label: "mine"}, registry)
		node := start(t, config)
		families, err := registry.Gather()
		must(t, err)
		labels := map[string]string{}
		for _, family := range families {
			if family.GetName() == "rowlock_build_info" {
				for _, pair := range family.GetMetric()[0].GetLabel() {
					labels[pair.GetName()] = pair.GetValue()
				}
			}
		}
		if _, renamed := labels["exported_node"]; labels[label] != "mine" || renamed != (label == "node") {
			t.Errorf("with the label %s, rowlock_build_info has %v", label, labels)
		}
		must(t, node.Close())
		if left, err := registry.Gather(); err != nil || len(left) > 0 {
			t.Errorf("%d metrics outlive their node: %v", len(left), err)
		}
	}
}
