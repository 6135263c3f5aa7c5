package clustertest

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/proxy"
)

// BenchmarkRingsOnALossyNetwork closes 280 rings of 2 to 8, ten a second, while every connection has a round trip of 30 ms
// and loses a tenth of its packets. Leases are long, so that only detection ends a ring. Run it with -benchtime 1x.
func BenchmarkRingsOnALossyNetwork(b *testing.B) {
	cluster, network, hosts := startBehindProxies(b, 6)
	if out, err := exec.Command(localtest.Binary(b), "lease", "--addr", cluster.Seeds()[0], "3s").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	var clients []*rowlock.Client
	for range 4 {
		clients = append(clients, dial(b, cluster, rowlock.WithLease(10*time.Second)))
	}
	defer network.Add(proxy.Fault{From: hosts, To: hosts, Delay: 15 * time.Millisecond, Loss: 0.1})()

	var mu sync.Mutex
	var rings sync.WaitGroup
	var stood []time.Duration
	for r := range 280 {
		rings.Go(func() {
			var members []*rowlock.Txn
			for i := range 2 + r%7 {
				members = append(members, clients[(r+i)%len(clients)].Begin())
			}
			if took, broken := timeRing(b, members); broken {
				mu.Lock()
				stood = append(stood, took)
				mu.Unlock()
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	rings.Wait()
	slices.Sort(stood)
	inTime, _ := slices.BinarySearch(stood, 2*time.Second)
	b.ReportMetric(float64(len(stood)), "victims")
	b.ReportMetric(float64(len(stood)-inTime), "over-2s")
	b.ReportMetric(stood[len(stood)/2].Seconds(), "median-s")
	b.ReportMetric(stood[len(stood)-1].Seconds(), "longest-s")
}

// timeRing returns the time from a ring's closing calls to its victim's error. That includes their way to the owners,
// when there is no cycle yet. A ring is not broken if something else has ended it.
func timeRing(b *testing.B, members []*rowlock.Txn) (took time.Duration, broken bool) {
	tables := newTables(len(members))
	var holding, done sync.WaitGroup
	var verdict sync.Once
	closing := sync.OnceValue(time.Now)
	holding.Add(len(members))
	for i, txn := range members {
		done.Go(func() {
			defer txn.Release(soon(b))
			_, err := txn.Lock(soon(b), tables[i], x, rowlock.Int(0))
			holding.Done()
			holding.Wait()
			if err != nil {
				return
			}
			closed := closing()
			if _, err := txn.Lock(b.Context(), tables[(i+1)%len(members)], x, rowlock.Int(0)); errors.Is(err, rowlock.ErrDeadlock) {
				verdict.Do(func() { took, broken = time.Since(closed), true })
			}
		})
	}
	done.Wait()
	return took, broken
}

// startBehindProxies returns a cluster whose Addr ports are reached through a network, and that network's hosts.
func startBehindProxies(b *testing.B, nodes int) (_ *local.Cluster, _ *proxy.Network, hosts []string) {
	if !proxy.Supported {
		b.Skip("injecting network faults needs Linux")
	}
	var pids sync.Map
	pids.Store("clients", os.Getpid())
	network := proxy.New(func() map[string]int {
		all := map[string]int{}
		for host, pid := range pids.Range {
			all[host.(string)] = pid.(int)
		}
		return all
	})
	b.Cleanup(network.Close)
	cluster := localtest.Start(b, local.Config{
		Nodes: nodes,
		Front: func(i int, ports local.Ports) (_ local.Ports, err error) {
			ports.Addr, err = network.Front("n"+strconv.Itoa(i), ports.Addr)
			return ports, err
		},
		Started: func(n local.Node) { pids.Store(n.Name, n.PID) },
	})
	for host := range pids.Range {
		hosts = append(hosts, host.(string))
	}
	return cluster, network, hosts
}
