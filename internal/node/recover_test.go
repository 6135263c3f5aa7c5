package node_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// loseTheOnlyCoordinator kills n0, and waits until the others have noticed.
func (c cluster) loseTheOnlyCoordinator() {
	c.Helper()
	c.kill(0)
	for _, n := range c.Nodes()[1:] {
		c.eventually("the quorum is lost", func() bool { s, err := c.admin.Status(c.Context(), n.Addr); return err == nil && !s.Quorum })
	}
}

func (c cluster) recoverOnto(ctx context.Context, via, onto int) (api.Founded, error) {
	return c.admin.Recover(ctx, c.addr(via), api.Recover{Coordinators: []string{c.addr(onto)}, Stopped: []string{"n0"}, SkipEpochs: 1000})
}

// The way to the node keeps the request until the command has timed out, and the node never hears that its caller has gone.
func TestARecoveryIsNotCarriedOutAfterItsCommandHasTimedOut(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 2, Coordinators: 1, Shards: 1})
	c.loseTheOnlyCoordinator()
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
	late.Until += int64(time.Hour) // as if the node had run for that long before
	c.eventually("the next process refuses it too", func() bool {
		founded, err := c.admin.Recover(t.Context(), c.addr(1), late)
		if err == nil {
			t.Fatalf("the late request founded %q after a restart", founded.Cluster)
		}
		return strings.Contains(err.Error(), "has restarted")
	})
}

// The operator gives up within the deadline, and the node, which reaches no other, does not hear of that.
func TestNorIsOneWhoseCallerHasGoneUnheardJustBefore(t *testing.T) {
	suite.KnownIssueByTiming(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.loseTheOnlyCoordinator()
	defer network.apart([]int{1}, []int{2})()
	stats, err := c.admin.Stats(t.Context(), c.addr(1))
	c.must(err)
	heldUp := api.Recover{Coordinators: []string{c.addr(1)}, Stopped: []string{"n0"}, SkipEpochs: 1000, Until: stats.Clock + int64(20*time.Second),
		ClockID: stats.ClockID}
	second, err := c.recoverOnto(t.Context(), 2, 2)
	c.must(err)
	if first, err := c.admin.Recover(t.Context(), c.addr(1), heldUp); err == nil {
		t.Errorf("n1 has founded %s beside %s", first.Cluster, second.Cluster)
	}
}

// n1 is still writing the first recovery, and n2 reaches no node that knows of it.
func TestNoRecoveryIsMadeBesideAFailedOneWhoseNodesAreAllOutOfReach(t *testing.T) {
	suite.KnownIssueByTiming(t)
	t.Parallel()
	c, network := startBehindProxies(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.loseTheOnlyCoordinator()
	defer network.apart([]int{1}, []int{2})()
	c.stallDisk(c.Nodes()[1].Dir)
	go c.recoverOnto(t.Context(), 1, 1)
	c.eventually("n1 is writing", func() bool { h, _ := c.admin.Hello(t.Context(), c.addr(1), api.Greeting{}); return h.Adopting != "" })
	if second, err := c.recoverOnto(t.Context(), 2, 2); err == nil {
		t.Errorf("n2 has founded %s, and n1 founds another when its disk is back", second.Cluster)
	}
}

// n2 would forget at its restart that it has agreed to the first recovery, which n1 would be writing.
func TestNoRecoveryBeginsThatANodeInReachCannotRemember(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 1})
	c.loseTheOnlyCoordinator()
	c.stallDisk(c.Nodes()[1].Dir)
	obstacle := filepath.Join(c.Nodes()[2].Dir, "recoveries.json.new")
	c.must(os.Mkdir(obstacle, 0o700))
	c.eventually("the recovery is refused because of n2", func() bool {
		_, err := c.recoverOnto(t.Context(), 2, 1)
		if h, _ := c.admin.Hello(t.Context(), c.addr(1), api.Greeting{}); h.Adopting != "" {
			t.Fatalf("n1 is writing %s, and after a restart n2 would found another cluster beside it", h.Adopting)
		}
		return err != nil && strings.Contains(err.Error(), "n2 cannot write to its data folder")
	})
}

func TestARecoveryGoesThroughOnceANodeThatCannotRememberItIsStopped(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 3, Coordinators: 1, Shards: 3})
	c.awaitEven()
	c.loseTheOnlyCoordinator()
	c.must(os.Mkdir(filepath.Join(c.Nodes()[2].Dir, "recoveries.json.new"), 0o700))
	c.eventually("the recovery is refused because of n2", func() bool {
		_, err := c.recoverOnto(t.Context(), 2, 1)
		if err == nil {
			t.Fatal("it went through")
		}
		return strings.Contains(err.Error(), "n2 cannot write to its data folder")
	})
	c.kill(2)
	c.eventually("it goes through", func() bool { _, err := c.recoverOnto(t.Context(), 1, 1); return err == nil })
}

// n0 takes the first recovery, and n3 hears of it. n1 and n2 keep the old cluster, and could start that again.
func TestARecoveryThatHasFailedHalfWayRetiresNobodyForTheNext(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 1})
	c.kill(0, 1, 2)
	for _, i := range []int{1, 2} {
		obstacle := filepath.Join(c.Nodes()[i].Dir, "node.json.new")
		c.must(os.RemoveAll(obstacle))
		c.must(os.Mkdir(obstacle, 0o700))
	}
	c.start(0, 1, 2)
	refusal := func(stopped ...string) string {
		_, err := c.admin.Recover(t.Context(), c.addr(3), api.Recover{Coordinators: []string{c.addr(3)}, Stopped: stopped, SkipEpochs: 1000})
		if err == nil {
			return ""
		}
		return err.Error()
	}
	wantRefusal := func() string {
		why := refusal()
		if why == "" {
			t.Fatal("the cluster was recovered, although n1 and n2 still have the old one")
		}
		return why
	}
	c.eventually("n3 has the ID of a recovery that has failed", func() bool {
		wantRefusal()
		h, _ := c.admin.Hello(t.Context(), c.addr(3), api.Greeting{})
		return len(h.Disk.Cluster.Former) > 0
	})
	c.kill(1, 2)
	c.eventually("the next asks for n1", func() bool { return strings.Contains(wantRefusal(), "the coordinator n1 does not answer") })
	c.eventually("it goes through once both are given up", func() bool { return refusal("n1", "n2") == "" })
}

// The checkpoint of a recovery that failed long ago has reached n3 alone, and the cluster has its quorum back.
func TestNoRecoveryIsMadeBesideTheQuorumOfAFormerCluster(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 1})
	p := c.newProcess().run("--cluster", c.ClusterName())
	c.awaitAnswers(p.addr)
	hello := func(addr string) api.Hello {
		h, _ := c.admin.Hello(t.Context(), addr, api.Greeting{})
		return h
	}
	old := hello(c.addr(0)).Disk
	failed, err := old.Recovered([]record.Node{hello(p.addr).Node}, 1000, 0)
	c.must(err)
	failed.Cluster.Retired = old.Coordinators.Nodes
	c.eventually("n3 has taken it", func() bool {
		_ = c.admin.Adopt(t.Context(), c.addr(3), failed) // it closes its connections then
		return hello(c.addr(3)).Disk.Cluster.ID == failed.Cluster.ID
	})
	c.eventually("the recovery is refused", func() bool {
		founded, err := c.admin.Recover(t.Context(), c.addr(3), api.Recover{Coordinators: []string{p.addr}, SkipEpochs: 1000})
		if err == nil {
			t.Fatalf("n3 has founded %s beside a live cluster", founded.Cluster)
		}
		return strings.Contains(err.Error(), "has a quorum")
	})
}

// The checkpoint of a recovery that failed before a move reaches n4 after it. To the next recovery, n3 may as well be cut off.
func TestARecoveryAsksForACoordinatorThatWasMovedInAfterTheLastOneFailed(t *testing.T) {
	recoverAfterAFailureAndAMove(t, true)
}

func TestSoItDoesIfNoNodeInReachHasHeardOfThatMove(t *testing.T) {
	suite.KnownIssueByTiming(t)
	recoverAfterAFailureAndAMove(t, false)
}

func recoverAfterAFailureAndAMove(t *testing.T, heard bool) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 5, Coordinators: 3, Shards: 1})
	p := c.newProcess().run("--cluster", c.ClusterName())
	c.awaitAnswers(p.addr)
	hello := func(addr string) api.Hello {
		h, _ := c.admin.Hello(t.Context(), addr, api.Greeting{})
		return h
	}
	old := hello(c.addr(0)).Disk
	failed, err := old.Recovered([]record.Node{hello(p.addr).Node}, 1000, 0)
	c.must(err)
	failed.Cluster.Retired = old.Coordinators.Nodes
	if heard {
		c.move(2, 0, 3)
		c.eventually("n4 has saved the move", func() bool { return hello(c.addr(4)).Disk.Coordinators.Has(c.addr(3)) })
		c.kill(0, 1, 2, 3)
	} else {
		c.kill(4)
		c.move(2, 0, 3)
		c.kill(0, 1, 2, 3)
		c.start(4)
	}
	c.eventually("n4 has taken the recovery", func() bool {
		_ = c.admin.Adopt(t.Context(), c.addr(4), failed) // it closes its connections then
		return hello(c.addr(4)).Disk.Cluster.ID == failed.Cluster.ID
	})
	recoverWithout := func(stopped ...string) error {
		_, err := c.admin.Recover(t.Context(), c.addr(4), api.Recover{Coordinators: []string{p.addr}, Stopped: stopped, SkipEpochs: 1000})
		return err
	}
	c.eventually("the recovery asks for n3", func() bool {
		err := recoverWithout("n0", "n1", "n2")
		if err == nil {
			t.Fatal("the cluster was recovered, although n3 is a coordinator of the old one")
		}
		return strings.Contains(err.Error(), "the coordinator n3 does not answer")
	})
	c.eventually("it goes through once n3 is given up", func() bool { return recoverWithout("n0", "n1", "n2", "n3") == nil })
}

// n2's folder and one old copy of n0's would be enough to start the cluster from before the move.
func TestARecoveryAsksForACoordinatorThatMissedTheLastMove(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	c := start(t, local.Config{Nodes: 4, Coordinators: 3, Shards: 1})
	c.kill(2)
	c.move(0, 2, 3)
	c.eventually("n0 has saved the move", func() bool {
		h, _ := c.admin.Hello(t.Context(), c.addr(0), api.Greeting{})
		return len(h.Disk.Moved.From) > 0
	})
	c.kill(1, 3)
	recoverWithout := func(stopped ...string) error {
		_, err := c.admin.Recover(t.Context(), c.addr(0), api.Recover{Coordinators: []string{c.addr(0)}, Stopped: stopped, SkipEpochs: 1000})
		return err
	}
	c.eventually("the recovery asks for n2", func() bool {
		err := recoverWithout("n1", "n3")
		if err == nil {
			t.Fatal("the cluster was recovered, although n2 has not heard of its move")
		}
		return strings.Contains(err.Error(), "the coordinator n2 does not answer")
	})
	c.eventually("it goes through once n2 is given up", func() bool { return recoverWithout("n1", "n2", "n3") == nil })
}
