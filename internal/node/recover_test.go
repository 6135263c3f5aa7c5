package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// lose kills the nodes, and waits until the others have noticed that there is no quorum.
func (c cluster) lose(nodes ...int) {
	c.Helper()
	c.kill(nodes...)
	for i, n := range c.Nodes() {
		c.eventually("the quorum is lost", func() bool {
			if !c.Running(i) {
				return true
			}
			s, err := c.admin.Stats(c.Context(), n.Addr)
			return err == nil && s.CutOff
		})
	}
}

func onto(addr string, stopped ...string) api.Recover {
	return api.Recover{Coordinators: []string{addr}, Stopped: stopped, SkipEpochs: 1000}
}

// wantRefusal asks node via until it refuses the recovery with the text. It may never carry it out.
func (c cluster) wantRefusal(via int, r api.Recover, text string) {
	c.Helper()
	c.eventually("the recovery is refused with "+text, func() bool {
		founded, err := c.admin.Recover(c.Context(), c.addr(via), r)
		if err == nil {
			c.Fatalf("n%d has started %s", via, founded.Cluster)
		}
		return strings.Contains(err.Error(), text)
	})
}

func (c cluster) recoverVia(via int, r api.Recover) (founded api.Founded) {
	c.Helper()
	c.eventually("the recovery goes through", func() bool { founded, _ = c.admin.Recover(c.Context(), c.addr(via), r); return founded.Cluster != "" })
	return founded
}

func (c cluster) hello(addr string) api.Hello {
	h, _ := c.admin.Hello(c.Context(), addr, api.Greeting{})
	return h
}

// Two of three coordinators are lost, and four of six keepers answer. The two come back with their folders, out of the others' reach.
func TestARecoveryWithTheKeepersQuorumKeepsTheID(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 6})
	id, client := c.status().Cluster, c.dial()
	held, _ := c.hold(client, 7)
	wantKept := c.makeHistory(6)
	c.lose(1, 2)
	named := "recover " + c.addr(0) + " " + c.addr(3) + " " + c.addr(4)
	localtest.WantMistake(t, named+" --stopped n1", "no answer from n2")
	c.command(strings.Fields(named + " --stopped n1,n2")...)
	if c.hold(client, 7); !errors.Is(held.Release(t.Context()), rowlock.ErrAborted) {
		t.Error("the old holder was not aborted")
	}
	heal := network.apart([]int{1, 2}, []int{0, 3, 4, 5})
	c.start(1, 2)
	c.waitsFor(1, "waiting for n0", 1, 2)
	heal()
	wantKept()
	if c.wantCoordinators("n0 n3 n4"); c.status().Cluster != id {
		t.Errorf("the cluster %s became %s", id, c.status().Cluster)
	}
}

func TestAKeeperFindsARecoveredClusterThoughItsSeedAndItsCoordinatorAreGone(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 1, Shards: 1, Heal: true})
	late, flags := c.newProcess(), []string{"--name", "n6", "--join", c.addr(0), "--cluster", c.hello(c.addr(0)).Disk.Cluster.Name()}
	late.run(flags...)
	c.awaitKeepers(0, "n0 n1 n2 n3 n4 n5 n6")
	late.kill()
	c.lose(0)
	c.recoverVia(1, api.Recover{Coordinators: []string{c.addr(1), c.addr(2), c.addr(3)}, Stopped: []string{"n0", "n6"}})
	time.Sleep(time.Minute) // for so long it stays a keeper, and is called
	c.eventually("n6 is no keeper", func() bool { return !record.Among(c.hello(c.addr(1)).Disk.Keepers.All(), late.addr) })
	late.run(flags...)
	c.eventually("it knows the new coordinators", func() bool { return c.hello(late.addr).Disk.Coordinators.Has(c.addr(1)) })
}

func TestARecoveryWaitsForANodeThatIsASecondLate(t *testing.T) {
	for name, late := range map[string]int{"a new coordinator": 3, "another keeper": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 1})
			c.awaitKeepers(0, "n0 n1 n2 n3 n4 n5")
			c.lose(1, 2)
			c.eventually("n0 would ask at once", func() bool { return c.hello(c.addr(0)).ListensMs+c.hello(c.addr(4)).ListensMs == 0 })
			c.must(c.Signal(late, syscall.SIGSTOP))
			woken := make(chan error, 1)
			time.AfterFunc(1200*time.Millisecond, func() { woken <- c.Signal(late, syscall.SIGCONT) })
			founded, err := c.admin.Recover(t.Context(), c.addr(0), api.Recover{Coordinators: []string{c.addr(0), c.addr(3), c.addr(4)}, Stopped: []string{"n1", "n2"}})
			if c.must(<-woken); err != nil || founded.Forced {
				t.Errorf("it founded %+v, with the error %v", founded, err)
			}
		})
	}
}

// All three coordinators are lost. Whatever has become of a command at n3, one at n4 may not go on without it.
func TestAForcedRecoveryNamesEverySilentKeeper(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 2})
	c.lose(0, 1, 2)
	heal := network.apart([]int{3}, []int{4})
	c.wantRefusal(3, onto(c.addr(3), "n0", "n1", "n2"), "may still serve at n4")
	c.wantRefusal(4, onto(c.addr(4), "n0", "n1", "n2"), "may still serve at n3")
	heal()
	if founded := c.recoverVia(3, onto(c.addr(3), "n0", "n1", "n2")); !founded.Forced {
		t.Errorf("it was not forced: %+v", founded)
	}
	defer network.apart([]int{3}, []int{4})()
	c.wantRefusal(4, onto(c.addr(4), "n0", "n1", "n2"), "n3 (")
}

// n5 is down while two coordinators are moved. The first three have really stopped, and n5 reaches neither of the others.
func TestARecoveryAtANodeThatMissedTwoMovesNamesTheNewCoordinators(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 6, Coordinators: 3, Shards: 1})
	c.eventually("n5 has saved the keepers", func() bool { return len(c.hello(c.addr(5)).Disk.Keepers.All()) == 6 })
	c.kill(5)
	c.move(2, 0, 3)
	c.move(2, 1, 4)
	c.kill(0, 1, 2)
	defer network.apart([]int{5}, []int{3, 4})()
	c.start(5)
	for _, name := range []string{"n3 (", "n4 ("} {
		c.wantRefusal(5, onto(c.addr(5), "n0", "n1", "n2"), name)
	}
}

// The way to the node keeps the request until the command has timed out, and the node never hears that its caller has gone.
func TestARecoveryIsNotCarriedOutAfterItsCommandHasTimedOut(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Coordinators: 1, Shards: 1})
	c.lose(0)
	held, forward := make(chan []byte, 100), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.addr(1)})
	way := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/recover" {
			forward.ServeHTTP(w, r)
		} else if body, err := io.ReadAll(r.Body); err == nil {
			held <- body
			<-r.Context().Done()
		}
	}))
	defer way.Close()
	c.eventually("the command has sent its request", func() bool {
		localtest.WantMistake(t, "recover --timeout 1s --stopped n0 --addr "+way.Listener.Addr().String()+" "+c.addr(1), "")
		return len(held) > 0
	})
	var late api.Recover
	c.must(json.Unmarshal(<-held, &late))
	if founded, err := c.admin.Recover(t.Context(), c.addr(1), late); err == nil || !strings.Contains(err.Error(), "took too long") {
		t.Errorf("the late request founded %q, with the error %v", founded.Cluster, err)
	}

	c.kill(1)
	c.start(1)
	late.As.Clock += int64(time.Hour) // as if the node had run for that long before
	c.wantRefusal(1, late, "has restarted")
}

// The operator was right that n0 had stopped, gave the command up, and started n0 again. By the time the request arrives, n0 serves out of reach.
func TestALateRecoveryIsRefusedOnceEtcdHasStartedAgain(t *testing.T) {
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 4, Coordinators: 1, Shards: 1})
	c.lose(0)
	late := onto(c.addr(1), "n0")
	var err error
	late.As, err = c.admin.Moment(t.Context(), c.addr(1), late)
	c.must(err)
	c.start(0)
	c.awaitVotes(0)
	defer network.apart([]int{0}, []int{1, 2, 3})()
	late.As.Clock += int64(time.Hour) // so that it is not just too late
	c.wantRefusal(1, late, "started afresh")
}

func TestARecoveryThatAPausedNodeReadsLateFoundsNoSecondCluster(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 6, Coordinators: 1, Shards: 3})
	c.lose(0)
	c.must(c.Signal(1, syscall.SIGSTOP))
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := c.admin.Recover(ctx, c.addr(1), onto(c.addr(1), "n0")); err == nil {
		t.Fatal("a paused node has answered")
	}
	founded := c.recoverVia(2, onto(c.addr(2), "n0"))
	c.must(c.Signal(1, syscall.SIGCONT))
	if s := c.status(); s.Cluster != founded.Cluster || len(s.Nodes) != 5 || len(s.Coordinators.Nodes) != 1 {
		t.Errorf("after the recovery of %s the status is %+v", founded.Cluster, s)
	}
}

// n2 would forget at its restart that it has agreed.
func TestAForcedRecoveryWaitsUntilAKeeperThatCannotWriteIsGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.lose(0)
	c.must(os.Mkdir(filepath.Join(c.Nodes()[2].Dir, "node.json.new"), 0o700))
	c.wantRefusal(2, onto(c.addr(1), "n0"), "cannot write to the data folder, so mend or stop")
	c.kill(2)
	c.wantRefusal(1, onto(c.addr(1), "n0"), "may still serve at n2")
	c.recoverVia(1, onto(c.addr(1), "n0", "n2"))
}

// failHalfWay carries out the first rounds of a forced recovery onto a new node, and no more. n0 has been lost, and n1 and n2 run.
func (c cluster) failHalfWay(rounds int) (founder *process, id string) {
	founder = c.newProcess().run("--cluster", c.ClusterName(), "--name", "new")
	c.awaitAnswers(founder.addr)
	states := []membership.State{c.hello(founder.addr).State, c.hello(c.addr(1)).State, c.hello(c.addr(2)).State}
	latest := states[1].Disk.Learn(states[2].Disk.Checkpoint).Checkpoint
	p, err := membership.PlanRecovery(membership.Recovery{Coordinators: []record.Node{states[0].Node}, Stopped: []string{"n0"}, SkipEpochs: 1000},
		latest, states, "test")
	c.must(err)
	for _, round := range p.Rounds()[:rounds] {
		for _, addr := range round.To {
			_, err := c.admin.Take(c.Context(), addr, round.Request)
			c.must(err)
		}
	}
	return founder, p.First.Cluster.ID
}

// n1 and n2 have only promised. They cannot know whether the new node has got further, and they remember that through a restart.
func TestARecoveryAsksForTheCoordinatorOfOneThatFailedHalfWay(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.lose(0)
	founder, _ := c.failHalfWay(1)
	founder.kill()
	c.kill(1, 2)
	c.start(1, 2)
	c.wantRefusal(2, onto(c.addr(2), "n0"), "may still serve at new")
	if founded := c.recoverVia(2, onto(c.addr(2), "n0", "new")); founded.Epoch < 2000 {
		t.Errorf("it begins at epoch %d, which the other may have used", founded.Epoch)
	}
}

func TestAForcedRecoveryThatOneCoordinatorHasTakenFinishesByItself(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	fences := c.fences(1)
	c.lose(0)
	founder, id := c.failHalfWay(2)
	if s := founder.awaitReady(3); s.Cluster != id {
		t.Errorf("the status is %+v", s)
	}
	c.fencesRose(fences)
}

// The operator has changed their mind, and n0 is back.
func TestTheOldClusterStartsOnlyOnceAFailedRecoveryCannotTakeEffect(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	id, wantKept := c.status().Cluster, c.makeHistory(1)
	c.lose(0)
	founder, _ := c.failHalfWay(1)
	founder.kill()
	c.start(0)
	c.waitsFor(0, "waiting for new", 0)
	founder.run("--cluster", c.ClusterName(), "--name", "new")
	if wantKept(); c.status().Cluster != id {
		t.Errorf("the cluster %s became %s", id, c.status().Cluster)
	}
}

// Only the operator's false word gets it this far: n3 has the ID of a forced recovery, and the cluster that it was to replace still serves.
func TestNoRecoveryIsMadeBesideTheQuorumOfAFormerCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 1})
	p := c.newProcess().run("--cluster", c.ClusterName())
	c.awaitAnswers(p.addr)
	failed := c.hello(c.addr(0)).Disk.Successor([]record.Node{c.hello(p.addr).Node})
	c.eventually("n3 has taken it", func() bool {
		_, _ = c.admin.Take(t.Context(), c.addr(3), membership.Request{Step: membership.Save, Plan: &membership.Plan{First: failed}}) // it closes its connections then
		return c.hello(c.addr(3)).Disk.Cluster.ID == failed.Cluster.ID
	})
	c.wantRefusal(3, onto(p.addr), "has a quorum")
}
