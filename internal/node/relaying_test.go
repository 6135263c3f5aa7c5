package node_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/suite"
)

// A lateConn holds back each packet, as the queue before a full machine does.
type lateConn struct{ net.Conn }

func (c lateConn) Write(b []byte) (int, error) {
	time.Sleep(rand.N(30 * time.Millisecond))
	return c.Conn.Write(b)
}

func (c cluster) gaugeIsZero(node int, name string) bool {
	resp, err := http.Get("http://" + c.Nodes()[node].HTTP + "/metrics")
	c.must(err)
	defer resp.Body.Close()
	page, err := io.ReadAll(resp.Body)
	c.must(err)
	return strings.Contains(string(page), "\nrowlock_"+name+" 0\n")
}

func TestACrowdedOwnerUsesSpareNodesNearbyAndOutlivesThem(t *testing.T) {
	suite.Long(t)
	const coordinator, owner, killed, paused, sameMachine, otherZone, clients = 0, 1, 2, 3, 4, 5, 200
	zones, machines := "aaaaab", "pqrsqt"
	c := start(t, local.Config{Nodes: 6, Coordinators: 1, Shards: 1, Args: func(i int) []string {
		capacity := map[bool]string{true: "1", false: "0"}[i == owner]
		return []string{"--capacity", capacity, "--zone", zones[i : i+1], "--machine", machines[i : i+1]}
	}})
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return lateConn{conn}, err
	}
	load, end := context.WithCancel(t.Context())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer end()
	for key := range int64(clients) {
		busy.Go(func() {
			client, err := rowlock.Dial(t.Context(), []string{c.addr(owner)}, rowlock.WithDialer(dial), rowlock.WithLease(10*time.Second))
			if err == nil {
				defer client.Close()
				txn := client.Begin()
				for err == nil && load.Err() == nil {
					_, err = txn.Lock(t.Context(), 0, rowlock.Exclusive, rowlock.Int(key))
				}
				err = errors.Join(err, txn.Validate(t.Context()), txn.Release(t.Context()))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	c.eventually("clients come through both relays", func() bool {
		return !c.gaugeIsZero(owner, "relayed_links") && !c.gaugeIsZero(killed, "trunks") && !c.gaugeIsZero(paused, "trunks")
	})
	for _, i := range []int{coordinator, owner, sameMachine, otherZone} {
		if !c.gaugeIsZero(i, "trunks") {
			t.Errorf("node %d is a relay", i)
		}
	}
	c.kill(killed)
	c.must(c.Signal(paused, syscall.SIGSTOP))
	c.eventually("the owner has given up both", func() bool { return c.gaugeIsZero(owner, "relayed_links") })
	c.must(c.Signal(paused, syscall.SIGCONT))
}
