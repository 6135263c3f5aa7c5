package node_test

import (
	"crypto/rand"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

func TestADrainThatEtcdRefusesLeavesTheNodeInService(t *testing.T) {
	t.Parallel()
	c, etcd := cluster{TB: t}, etcdtest.Start(t)
	p := c.newProcess().run("--etcd", etcd)
	c.awaitAnswers(p.addr)
	c.command("init", p.addr, "--shards", "1")
	p.awaitReady(1)
	mend := etcdtest.Fill(t, etcd)
	if c.admin.Drain(t.Context(), p.addr, api.Drain{}) == nil {
		t.Fatal("the drain succeeded without etcd")
	}
	mend()
	if hello, err := c.admin.Hello(t.Context(), p.addr, api.Greeting{}); err != nil || hello.Leaving {
		t.Errorf("the node is still draining (%v)", err)
	}
}

// A stream has 512 KiB under way at most, so the delay lets under 3 MB a second through.
func TestADrainWaitsForANewStandbyThatFillsSlowly(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Coordinators: 1, Shards: 1, Budget: 100_000, Args: withoutCapacity(1)})
	txn := c.dial().Begin(rowlock.WithDurable())
	for range 40 {
		keys := make([]rowlock.Key, 1000)
		for i := range keys {
			key := make([]byte, 1000)
			rand.Read(key)
			keys[i] = rowlock.Bytes(key)
		}
		_, err := txn.Lock(t.Context(), 0, rowlock.Exclusive, keys...)
		c.must(err)
	}
	c.status()
	before := c.owner(0, 0)
	successor := "n" + itoa(1+2+3-index(before.Node)-index(before.Standby))
	heal := network.Add(proxy.Fault{From: []string{before.Node}, To: []string{successor}, Delay: 200 * time.Millisecond})
	defer time.AfterFunc(12*time.Second, heal).Stop()
	c.must(c.admin.Drain(t.Context(), c.addr(index(before.Standby)), api.Drain{}))
	if after := c.owner(0, 0); after.Standby != successor && after.Node != successor {
		t.Errorf("the shard was at %+v, and is at %+v", before, after)
	}
	c.must(txn.Validate(t.Context()))
}
