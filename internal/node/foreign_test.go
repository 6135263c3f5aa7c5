package node_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"rowlock"
	"rowlock/internal/cluster/store"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// A process is a node that a test starts as an operator would, with its own flags.
type process struct {
	cluster
	addr, dir, log string
	ended          chan struct{}
	cmd            *exec.Cmd
}

func (c cluster) newProcess() *process {
	ports, claim, err := local.Reserve()
	c.must(err)
	c.Cleanup(func() { claim.Close() })
	return c.processAt(ports.Addr)
}

func (c cluster) processAt(addr string) *process {
	p := &process{cluster: c, addr: addr, dir: filepath.Join(c.TempDir(), "data"), log: filepath.Join(c.TempDir(), "log")}
	c.Cleanup(func() {
		p.kill()
		if c.Failed() {
			log, _ := os.ReadFile(p.log)
			c.Logf("%s:\n%s", p.addr, log)
		}
	})
	return p
}

func (p *process) run(flags ...string) *process {
	log, err := os.Create(p.log)
	p.must(err)
	defer log.Close()
	cmd, ended := exec.Command(localtest.Binary(p), append([]string{"node", "--dir", p.dir, "--listen", p.addr}, flags...)...), make(chan struct{})
	cmd.Stderr, p.cmd, p.ended = log, cmd, ended
	p.must(cmd.Start())
	go func() {
		cmd.Wait()
		close(ended)
	}()
	return p
}

func (p *process) kill() {
	if p.cmd != nil {
		p.cmd.Process.Kill()
		<-p.ended
	}
}

// await returns the node's status once it satisfies ok. The node may not end meanwhile.
func (p *process) await(what string, ok func(api.Status) bool) (s api.Status) {
	p.Helper()
	p.eventually(what, func() bool {
		select {
		case <-p.ended:
			p.Fatalf("the node at %s has ended", p.addr)
		default:
		}
		var err error
		s, err = p.admin.Status(p.Context(), p.addr)
		return err == nil && ok(s)
	})
	return s
}

func (p *process) awaitReady(nodes int) api.Status {
	p.Helper()
	return p.await("the cluster is ready", func(s api.Status) bool { return s.Ready && len(s.Nodes) == nodes })
}

// awaitComplaint waits until both the status and the log have text, which takes some seconds. Meanwhile the node may join nothing.
func (p *process) awaitComplaint(text string) {
	p.Helper()
	p.await("the node says: "+text, func(s api.Status) bool {
		if s.Quorum {
			p.Fatalf("the node at %s serves: %+v", p.addr, s)
		}
		log, _ := os.ReadFile(p.log)
		return strings.Contains(s.Problem, text) && strings.Contains(string(log), text)
	})
}

// byHand founds a cluster of three as the documents say. The first node has no seeds, as a founder used to have none.
func byHand(t *testing.T) (c cluster, ps []*process, join []string) {
	c = cluster{TB: t}
	ps = []*process{c.newProcess(), c.newProcess(), c.newProcess()}
	join = []string{"--cluster", "ledger", "--join", ps[0].addr + "," + ps[1].addr + "," + ps[2].addr}
	ps[0].run("--cluster", "ledger")
	ps[1].run(join...)
	ps[2].run(join...)
	c.command("init", ps[0].addr, ps[1].addr, ps[2].addr, "--shards", "3")
	ps[0].awaitReady(3)
	return c, ps, join
}

func (c cluster) fenceAt(addr string) int64 {
	c.Helper()
	txn, fence := c.hold(c.dialSeeds(addr), 0)
	c.must(txn.Release(c.Context()))
	return fence
}

func TestAnEmptiedCoordinatorThatStartsFirstFoundsNoSecondCluster(t *testing.T) {
	suite.Long(t)
	for name, newNodes := range map[string]int{"alone": 0, "beside two new nodes": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ps, join := byHand(t)
			id, fence := ps[0].awaitReady(3).Cluster, c.fenceAt(ps[0].addr)
			for _, p := range ps {
				p.kill()
			}
			c.must(os.RemoveAll(ps[0].dir))
			ps[0].run("--cluster", "ledger")
			var others []*process
			for range newNodes {
				others = append(others, c.newProcess().run("--cluster", "ledger", "--join", ps[0].addr))
			}
			time.Sleep(3 * time.Second) // longer than a founder used to listen
			for _, p := range append(others, ps[0]) {
				p.awaitComplaint("no node in reach belongs to the cluster")
			}

			ps[1].run(join...)
			ps[2].run(join...)
			ps[1].awaitComplaint("are empty")
			c.command("recover", ps[0].addr, ps[1].addr, ps[2].addr)
			for _, p := range append(others, ps...) {
				if got := p.awaitReady(3 + newNodes).Cluster; got != id {
					t.Fatalf("cluster %s became %s", id, got)
				}
			}
			if next := c.fenceAt(ps[0].addr); next <= fence {
				t.Errorf("the fence went from %#x to %#x", fence, next)
			}
		})
	}
}

// A member at another port would stay among the voters for good, since a coordinator removes only those at its own.
func TestACoordinatorWithOtherPortsDoesNotVoteAndSaysWhy(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, ps, join := byHand(t)
	ps[2].kill()
	c.must(os.RemoveAll(ps[2].dir))
	for range 2 { // with an empty folder, and then with what it has learnt
		ps[2].run(append(join, "--peer-listen", c.newProcess().addr)...).await("the log names the ports", func(api.Status) bool {
			log, _ := os.ReadFile(ps[2].log)
			if strings.Contains(string(log), "now votes") {
				t.Fatal("it votes")
			}
			return strings.Contains(string(log), "start it with those ports")
		})
		ps[2].kill()
	}
	ps[2].run(join...).awaitReady(3)
}

// A coordinator's address, and so its etcd's, is taken by a node of another cluster.
func TestNodesDoNotBelieveAForeignEtcd(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c, ps, join := byHand(t)
	before := ps[1].awaitReady(3)
	client := c.dialSeeds(ps[1].addr)
	var held []*rowlock.Txn
	for _, n := range before.Nodes {
		if n.Addr != ps[0].addr {
			txn, _ := c.hold(client, rowlock.Table(3+n.Shards[0]))
			held = append(held, txn)
		}
	}
	for _, flags := range [][]string{{"--single"}, {"--cluster", "other"}} {
		ps[0].kill()
		c.must(os.RemoveAll(ps[0].dir))
		ps[0].run(flags...)
		if len(flags) > 1 {
			c.command("init", ps[0].addr)
		}
		other := ps[0].awaitReady(1)
		// Nodes turn to another member of etcd only now and then, so this goes on for a while.
		for end := time.Now().Add(4 * time.Second); time.Now().Before(end); {
			_, err := c.admin.SetTable(t.Context(), ps[1].addr, api.TableChange{Table: "7", Budget: new(time.Now().Nanosecond() + 1)})
			c.must(err)
		}
		if tables, err := c.admin.Tables(t.Context(), ps[0].addr); err != nil || tables["7"].Budget != 0 || ps[0].awaitReady(1).Cluster != other.Cluster {
			t.Errorf("the other cluster has the tables %v (%v)", tables, err)
		}
		ps[1].await("the other cluster counts as silent", func(s api.Status) bool { return len(s.Unanswered) == 1 && s.Serving == 3 })
		c.fenceAt(ps[1].addr)
	}
	ps[0].kill()
	c.must(os.RemoveAll(ps[0].dir))
	ps[0].run(join...).awaitReady(3)
	for _, txn := range held {
		c.must(txn.Validate(t.Context()))
	}
}

// A new member of etcd asks its peers in the order of their addresses, so the foreign node takes the first.
func TestACoordinatorRejoinsThoughAnotherClusterHasADeadOnesAddress(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 5, Shards: 5})
	c.status()
	order := everyNode(5)
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(c.Nodes()[a].Listen.Peer, c.Nodes()[b].Listen.Peer) })
	dead := order[0]
	c.kill(dead)
	other := c.processAt(c.addr(dead)).run("--single", "--peer-listen", c.Nodes()[dead].Listen.Peer)
	other.awaitReady(1)
	for _, i := range order[1:3] {
		c.kill(i)
		c.start(i)
		c.awaitVotes(i)
	}
	other.awaitReady(1)
	other.kill()
	c.start(dead)
	c.wantCoordinators("n0 n1 n2 n3 n4")
}

func TestADrainByNameSparesAnotherClustersNodeAtThatAddress(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	c.kill(0)
	other := c.processAt(c.addr(0)).run("--single")
	other.awaitReady(1)
	localtest.WantMistake(t, "drain --addr "+c.addr(1)+" n0", "this node belongs to the cluster")
	localtest.WantMistake(t, "drain --undo --addr "+c.addr(1)+" n0", "this node belongs to the cluster")
}

func TestANodeWithAWrongSeedJoinsNoOtherCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Shards: 3})
	p := c.newProcess().run("--cluster", "ledger", "--join", c.addr(0))
	p.awaitComplaint("belongs to another cluster")
	localtest.WantMistake(t, "move-coordinator --addr "+c.addr(0)+" n1 "+p.addr, `is for the cluster "ledger"`)
	if s := c.status(); len(s.Nodes) != 3 {
		t.Errorf("the other cluster's status is %+v", s)
	}
}

// The name is the same, as when somebody has founded the cluster again.
func TestAFolderStaysWithItsOwnCluster(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	first, second, p := c.newProcess().run("--cluster", "ledger"), c.newProcess().run("--cluster", "ledger"), c.newProcess()
	c.command("init", first.addr)
	c.command("init", second.addr)
	id := p.run("--cluster", "ledger", "--join", first.addr).awaitReady(2).Cluster
	first.kill()
	p.kill()
	p.run("--cluster", "ledger", "--join", second.addr).awaitComplaint("belongs to another cluster")
	second.awaitReady(1)

	meant := api.Client{Cluster: func() string { return id }}
	_, err := meant.KillHere(t.Context(), second.addr, api.Kill{})
	if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Status != http.StatusConflict {
		t.Errorf("a call that was meant for another cluster got %v", err)
	}
}

func TestAClientFollowsNoOtherCluster(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	own, other := c.newProcess().run("--cluster", "ledger"), c.newProcess().run("--single")
	c.command("init", own.addr)
	own.awaitReady(1)
	other.awaitReady(1)
	if _, err := rowlock.Dial(t.Context(), []string{other.addr}, rowlock.WithCluster("ledger")); !errors.Is(err, rowlock.ErrUnavailable) {
		t.Errorf("dialling another cluster got %v", err)
	}
	client, err := rowlock.Dial(t.Context(), []string{other.addr, own.addr}, rowlock.WithCluster("ledger"))
	c.must(err)
	defer client.Close()
	held, _ := c.hold(client, 0)
	c.fenceAt(other.addr) // the key is free there

	// Another cluster of the same name takes the address, with higher epochs.
	own.kill()
	c.must(os.RemoveAll(own.dir))
	own.run("--cluster", "ledger")
	c.command("init", own.addr)
	own.kill()
	own.run("--cluster", "ledger").awaitReady(1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Begin().Lock(ctx, 0, rowlock.Exclusive, rowlock.Int(2)); err == nil || held.Err() == nil {
		t.Errorf("a lock got %v, and the old holder has the error %v", err, held.Err())
	}
}

func TestASingleNodeTakesOneCommandAndKeepsItsFences(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	p := c.newProcess().run("--single")
	id, fence := p.awaitReady(1).Cluster, c.fenceAt(p.addr)
	p.kill()
	if got, next := p.run("--single").awaitReady(1).Cluster, c.fenceAt(p.addr); got != id || next <= fence {
		t.Errorf("cluster %s with fence %#x became %s with %#x", id, fence, got, next)
	}
}

// Two members are gone, as after two joins that were cut short, so the dead one is among the last three voters.
func TestACoordinatorRejoinsThoughAnotherClusterHasTheAddressOfOneOfTheLastThreeVoters(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 5, Shards: 5})
	c.awaitVotes(everyNode(5)...)
	order := everyNode(5)
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(c.Nodes()[a].Listen.Peer, c.Nodes()[b].Listen.Peer) })
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{c.Nodes()[order[4]].Listen.Etcd}, DialOptions: []grpc.DialOption{grpc.WithUserAgent(store.UserAgent)}})
	c.must(err)
	defer etcd.Close()
	members, err := etcd.MemberList(t.Context())
	c.must(err)
	for _, i := range order[1:3] {
		c.kill(i)
		for _, m := range members.Members {
			if strings.HasSuffix(m.PeerURLs[0], c.Nodes()[i].Listen.Peer) {
				c.eventually("the member is removed", func() bool {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					_, err := etcd.MemberRemove(ctx, m.ID)
					return err == nil || strings.Contains(err.Error(), "member not found")
				})
			}
		}
	}
	c.kill(order[0])
	c.processAt(c.addr(order[0])).run("--single", "--peer-listen", c.Nodes()[order[0]].Listen.Peer).awaitReady(1)
	c.start(order[1])
	time.Sleep(15 * time.Second)
	if h, _ := c.admin.Hello(t.Context(), c.addr(order[1]), api.Greeting{}); !h.Serves() {
		t.Errorf("15 s after its start it does not vote: %s", h.Waiting)
	}
}

// The single node's folder would not know of the other, so an old copy of it could start alone, and lose what both had saved.
func TestNoNodeJoinsASingleNode(t *testing.T) {
	t.Parallel()
	c := cluster{TB: t}
	single, other := c.newProcess().run("--single"), c.newProcess()
	id := single.awaitReady(1).Cluster
	localtest.WantMistake(t, "node --cluster "+id+" --join "+single.addr+" --listen "+other.addr+" --dir "+other.dir, "no other may join it")
}
