// Command leaseprobe asks whether etcd ever ends a lease that is being renewed.
// It runs three members, keeps 40 leases alive through a follower, pauses the leader
// for longer than a lease, resumes it, and counts the leases that are gone.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdmain"
	"go.uber.org/zap"
)

func main() {
	if len(os.Args) > 2 {
		etcdmain.Main(os.Args)
		return
	}
	trials, _ := strconv.Atoi(os.Args[1])
	dir, _ := os.MkdirTemp("", "leaseprobe")
	defer os.RemoveAll(dir)
	var members []*exec.Cmd
	var clients []*clientv3.Client
	for i := range 3 {
		peer, client := fmt.Sprintf("http://127.0.0.1:1238%d", i), fmt.Sprintf("http://127.0.0.1:1237%d", i)
		cmd := exec.Command(os.Args[0], "--name", fmt.Sprint("m", i), "--data-dir", fmt.Sprint(dir, "/m", i),
			"--heartbeat-interval=50", "--election-timeout=500", "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer,
			"--listen-client-urls", client, "--advertise-client-urls", client,
			"--initial-cluster=m0=http://127.0.0.1:12380,m1=http://127.0.0.1:12381,m2=http://127.0.0.1:12382")
		cmd.Stderr, _ = os.Create(fmt.Sprint(dir, "/log", i))
		if err := cmd.Start(); err != nil {
			panic(err)
		}
		defer cmd.Process.Kill()
		c, _ := clientv3.New(clientv3.Config{Endpoints: []string{client}, Logger: zap.NewNop()})
		members, clients = append(members, cmd), append(clients, c)
	}
	time.Sleep(3 * time.Second)
	for range trials {
		for i, c := range clients {
			if s, err := c.Status(context.Background(), c.Endpoints()[0]); err == nil && s.Leader == s.Header.MemberId {
				trial(members[i].Process, clients[(i+1)%3])
				break
			}
		}
	}
}

func trial(leader *os.Process, follower *clientv3.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var lost, youngest atomic.Int64
	for range 40 {
		l, err := follower.Grant(ctx, 3)
		if err != nil {
			panic(err)
		}
		go func() {
			renewed := time.Now()
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				try, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
				sent := time.Now()
				if r, err := follower.KeepAliveOnce(try, l.ID); err == nil {
					if g, err := follower.Get(try, "x"); err == nil && g.Header.RaftTerm == r.RaftTerm {
						renewed = sent
					}
				} else if r, err := follower.TimeToLive(try, l.ID); err == nil && r.TTL < 0 {
					lost.Add(1)
					youngest.Store(int64(time.Since(renewed)))
					cancel()
					return
				}
				cancel()
			}
		}()
	}
	leader.Signal(syscall.SIGSTOP)
	time.Sleep(4 * time.Second)
	before := lost.Load()
	leader.Signal(syscall.SIGCONT)
	time.Sleep(8 * time.Second)
	fmt.Printf("lost during the pause: %d; after it: %d of 40 (one of them %v after a confirmed renewal of 3s)\n",
		before, lost.Load()-before, time.Duration(youngest.Load()).Round(time.Millisecond))
}
