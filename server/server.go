// Package server runs a rowlock node inside another program, such as a database.
//
// It is the node that "rowlock node" runs, so the two can share a cluster, and every command works on it.
// It handles no signal, leaves the garbage collector's settings alone, and reports a failure through [Node.Done].
//
// The libraries that a node needs, etcd and gRPC, add their own metrics to prometheus.DefaultRegisterer and pages under /debug/
// to http.DefaultServeMux when they are imported. So do not serve that mux to strangers.
// A coordinator's etcd also sets the default logger of go.etcd.io/raft. A program with a raft of its own should give that a Logger.
package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"rowlock/internal/node"
	"rowlock/internal/node/api"
	"rowlock/internal/node/metrics"
)

// ErrClosed is returned by the methods of a Node that has been closed.
var ErrClosed = errors.New("the node is closed")

// A Node runs until it is closed, or fails. It is safe for concurrent use.
type Node struct {
	live atomic.Pointer[node.Live] // a forced recovery replaces it
	stop context.CancelFunc
	done chan struct{}
	err  error // set before done is closed
}

// Start returns once the node listens. A Single node then also serves. Any other may have to wait for its cluster: see [Node.Ready].
// ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Node, error) {
	cfg, err := config.forNode()
	if err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	n := &Node{stop: stop, done: make(chan struct{})}
	cfg.Listening = n.live.Store
	unregister := func() {}
	if config.Registry != nil {
		collector, err := metrics.Register(config.Registry, n.readMetrics, cfg.Log)
		if err != nil {
			stop()
			return nil, fmt.Errorf("cannot register the node's metrics: %w", err)
		}
		unregister = func() { config.Registry.Unregister(collector) }
	}
	go func() {
		defer close(n.done)
		defer unregister()
		defer stop()
		n.err = node.Run(life, cfg)
	}()

	started := func(*node.Live) error { return nil }
	if config.Single {
		started = serves
	}
	if err := n.await(ctx, started); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Node) readMetrics() metrics.Node {
	if live := n.live.Load(); live != nil {
		return live.Metrics()
	}
	return metrics.Node{}
}

// Addr is what clients dial, and other nodes join.
func (n *Node) Addr() string { return n.live.Load().Self.Addr }

// HTTPAddr is where it serves the public API, its metrics and its console.
func (n *Node) HTTPAddr() string { return n.live.Load().Self.HTTP }

// Init founds a cluster whose coordinators are the nodes at these addresses, as "rowlock init" does.
// Call it once in the life of a deployment, and never as part of a start: on emptied machines it would found a cluster whose fences begin again.
func (n *Node) Init(ctx context.Context, coordinators []string, f Founding) error {
	if err := n.Err(); err != nil {
		return err
	}
	_, err := n.live.Load().Init(ctx, api.Init{Coordinators: coordinators, Shards: f.Shards, Defaults: f.defaults()})
	return err
}

// Ready waits until every shard has an owner, and this node serves its own. If ctx ends first, the error says what was missing.
func (n *Node) Ready(ctx context.Context) error { return n.await(ctx, serves) }

func serves(live *node.Live) error { return live.Serves() }

func (n *Node) await(ctx context.Context, missing func(*node.Live) error) error {
	for pause := time.Millisecond; ; pause = min(pause*9/8, 50*time.Millisecond) {
		if err := n.Err(); err != nil {
			return err
		}
		why := errors.New("it does not listen yet")
		if live := n.live.Load(); live != nil {
			why = missing(live)
		}
		if why == nil {
			return nil
		}
		select {
		case <-time.After(pause):
		case <-n.done:
		case <-ctx.Done():
			return fmt.Errorf("%w: %v", ctx.Err(), why)
		}
	}
}

// Close hands the node's shards to the others, locks and all, and returns once it has let go of its ports and its folder.
// It returns the cause if the node had failed.
func (n *Node) Close() error {
	n.stop()
	<-n.done
	return n.err
}

// Done is closed once the node has ended.
func (n *Node) Done() <-chan struct{} { return n.done }

// Err is nil while the node runs. Afterwards it is ErrClosed, or the cause of its failure.
func (n *Node) Err() error {
	select {
	case <-n.done:
		if n.err != nil {
			return n.err
		}
		return ErrClosed
	default:
		return nil
	}
}
