package node_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"rowlock/internal/api"
	"rowlock/internal/lab/local"
	"rowlock/internal/lab/local/localtest"
)

// A cluster is real processes, with the questions that tests ask of them.
type cluster struct {
	*local.Cluster
	testing.TB
	admin api.Client
}

// patience is how long a test waits for what should take a few seconds. Benchmarks say how many.
const patience = time.Minute

func start(t testing.TB, cfg local.Config) cluster {
	return cluster{Cluster: localtest.Start(t, cfg), TB: t}
}

var itoa = strconv.Itoa

func index(name string) int {
	i, _ := strconv.Atoi(name[1:])
	return i
}

func (c cluster) addr(i int) string { return c.Nodes()[i].Addr }

func (c cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for began := time.Now(); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Since(began) > patience {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// status waits until the cluster is ready.
func (c cluster) status() (s api.Status) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	for !s.Ready {
		c.must(c.WaitReady(ctx))
		i := 0
		for !c.Running(i) {
			i++
		}
		s, _ = c.admin.Status(ctx, c.addr(i))
	}
	return s
}

// awaitEven waits until the cluster is ready, and no node has two shards more than another.
func (c cluster) awaitEven() (s api.Status) {
	c.Helper()
	c.eventually("shards are spread evenly", func() bool {
		s = c.status()
		byCount := func(a, b api.NodeStatus) int { return len(a.Shards) - len(b.Shards) }
		return byCount(slices.MaxFunc(s.Nodes, byCount), slices.MinFunc(s.Nodes, byCount)) <= 1
	})
	return s
}
