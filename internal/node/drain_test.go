package node_test

import (
	"testing"

	"rowlock/internal/cluster/etcdtest"
	"rowlock/internal/node/api"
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
