//go:build linux

package chaos

import (
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/history"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/proxy"
	"rowlock/lab/suite"
)

// A sickbed is five nodes behind proxies. This process is the host "client", and has a lock in every shard.
type sickbed struct {
	*run
	t      *testing.T
	client *rowlock.Client
	holder *rowlock.Txn
}

func newSickbed(t *testing.T) *sickbed {
	b := &sickbed{run: newRun(t.Context(), config(t, 5)), t: t}
	b.notePID("client", os.Getpid())
	b.network = proxy.New(b.hosts)
	t.Cleanup(b.network.Close)
	if err := b.startCluster(local.Config{Front: b.front}, history.Settings{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.cluster.Stop)
	var err error
	if b.client, err = rowlock.Dial(t.Context(), b.cluster.Seeds()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.client.Close() })
	b.holder = b.client.Begin()
	b.lockEverywhere(b.holder, 0)
	return b
}

func (b *sickbed) lockEverywhere(txn *rowlock.Txn, key int64) {
	for table := range b.Shards {
		if _, err := txn.Lock(b.t.Context(), rowlock.Table(table), rowlock.Exclusive, rowlock.Int(key)); err != nil {
			b.t.Fatal(err)
		}
	}
}

func (b *sickbed) status(at int) api.Status {
	s, err := b.admin.Status(b.t.Context(), b.cluster.Nodes()[at].Listen.Addr)
	if err != nil {
		b.t.Fatal(err)
	}
	return s
}

func (b *sickbed) delay(hosts, others []string, d time.Duration) {
	b.network.Add(proxy.Fault{From: hosts, To: others, Delay: d})
	b.network.Add(proxy.Fault{From: others, To: hosts, Delay: d})
}

func TestASickLeaderGivesUpEveryDutyAndAbortsNobody(t *testing.T) {
	b := newSickbed(t)
	sick := slices.IndexFunc(b.status(0).Nodes, func(n api.NodeStatus) bool { return n.Leader })
	other := (sick + 1) % b.Nodes
	b.delay([]string{nodeName(sick)}, append(slices.Clone(b.nodeNames), "client"), 40*ms)

	ctx, cancel := context.WithTimeout(t.Context(), recovery)
	defer cancel()
	for ; ; time.Sleep(200 * ms) {
		s := b.status(other)
		n := s.Nodes[sick]
		if hasDuties := len(n.Shards)+len(n.StandbyOf) > 0 || n.Leader || n.Controller; s.Ready && s.Sick.Sheds(n.Addr) && !hasDuties {
			break
		} else if ctx.Err() != nil {
			t.Fatalf("the sick are %+v, and the node is %+v", s.Sick, n)
		}
	}
	if err := b.holder.Validate(ctx); err != nil {
		t.Error(err)
	}
	resp, err := http.Get("http://" + b.cluster.Nodes()[sick].Listen.HTTP + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if page, _ := io.ReadAll(resp.Body); !regexp.MustCompile(`\nrowlock_sick\{seen=".+ late .+"\} 1\n`).Match(page) {
		t.Error("its metrics do not say so")
	}
}

func TestAClientOnABadLinkMakesNoNodeSick(t *testing.T) {
	suite.Long(t)
	b := newSickbed(t)
	before := b.status(0).Nodes[1]
	b.delay([]string{"client"}, []string{before.Name}, 100*ms)
	for key, began := int64(1), time.Now(); time.Since(began) < 6*time.Second; key++ {
		b.lockEverywhere(b.holder, key)
	}
	if s := b.status(0); s.Sick.Has(before.Addr) || len(s.Nodes[1].Shards) < len(before.Shards) {
		t.Errorf("the sick are %+v, and the node's shards %v", s.Sick, s.Nodes[1].Shards)
	}
}

func TestPromisesHoldAsSickNodesShedTheirShards(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Kinds: []string{"sick-node"},
		Nodes: 6, Clients: 2, Shards: 16, Rate: 400, Faults: 2, Gap: 3 * time.Second, Stalls: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	var moves uint64
	for _, stats := range r.After {
		moves += stats.Moves
	}
	if !r.Held() || moves == 0 {
		t.Errorf("after %d moves:\n%v", moves, r)
	}
}
