package callers_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A page whose name has been rebound to the node is the same origin, so it can set headers and read answers.
func TestAWebPageCannotReachEtcd(t *testing.T) {
	cluster := localtest.Start(t, local.Config{})
	node := cluster.Nodes()[0]
	client, err := rowlock.Dial(t.Context(), cluster.Seeds())
	check(t, err)
	defer client.Close()
	txn := client.Begin()
	_, err = txn.Lock(t.Context(), 1, rowlock.Exclusive, rowlock.Int(1))
	check(t, err)

	// A program can ask, and so the test need not rely on the page's first request.
	members, err := http.Get("http://" + node.Listen.Peer + "/members")
	check(t, err)
	defer members.Body.Close()
	var member []struct{ ID uint64 }
	check(t, json.NewDecoder(members.Body).Decode(&member))
	// This says that entries are committed which the member does not have, and raft panics on that.
	heartbeat, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: &member[0].ID,
		Term: new(uint64(1 << 40)), Commit: new(uint64(1 << 40))})
	check(t, err)
	for _, page := range []struct{ method, url, host, origin string }{
		{"POST", node.Listen.Peer + "/raft", "evil.example", "http://evil.example"},
		{"POST", node.Listen.Peer + "/raft", node.Listen.Peer, "http://evil.example"},
		{"GET", node.Listen.Peer + "/members", "evil.example", ""},
		{"GET", node.Listen.Etcd + "/version", "evil.example", ""},
	} {
		r, _ := http.NewRequest(page.method, "http://"+page.url, bytes.NewReader(heartbeat))
		r.Header.Set("X-Etcd-Cluster-ID", members.Header.Get("X-Etcd-Cluster-ID"))
		r.Header.Set("X-Server-Version", version.Version)
		r.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
		r.Host = page.host
		if page.origin != "" {
			r.Header.Set("Origin", page.origin)
		}
		if response, err := webClient("", false).Do(r); err == nil {
			response.Body.Close()
			t.Errorf("%+v got %s", page, response.Status)
		}
	}
	check(t, txn.Validate(t.Context()))
	check(t, api.Client{}.Ready(t.Context(), node.Addr))
}

// A page can find a port that is not advertised by trying them all. So there must be none, and the four others are guarded.
func TestANodeListensOnlyWhereItWasTold(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists a process's sockets")
	}
	for _, secure := range []bool{false, true} {
		node := localtest.Start(t, local.Config{TLS: secure}).Nodes()[0]
		process, err := procfs.NewProc(node.PID)
		check(t, err)
		files, err := process.FileDescriptorTargets()
		check(t, err)
		system, err := procfs.NewDefaultFS()
		check(t, err)
		sockets, err := system.NetTCP()
		check(t, err)
		sockets6, _ := system.NetTCP6() // a machine may have none
		found := map[string]bool{}
		for _, s := range append(sockets, sockets6...) {
			const listening = 10
			if s.St == listening && slices.Contains(files, fmt.Sprintf("socket:[%d]", s.Inode)) {
				found[fmt.Sprint(s.LocalAddr, ":", s.LocalPort)] = true
			}
		}
		if l := node.Listen; !maps.Equal(found, map[string]bool{l.Addr: true, l.HTTP: true, l.Etcd: true, l.Peer: true}) {
			t.Errorf("it listens on %v, and was told %+v", found, l)
		}
		if err := os.CopyFS(t.TempDir(), os.DirFS(node.Dir)); errors.Is(err, os.ErrInvalid) {
			t.Errorf("its folder has a socket: %v", err)
		}
	}
}

func TestProbesNeedNoCertificateAndShowNothing(t *testing.T) {
	cluster := localtest.Start(t, local.Config{TLS: true, Nodes: 3})
	node := cluster.Nodes()[0]
	probe := func(addr, path string) int {
		r, _ := http.NewRequest("GET", "http://"+addr+path, nil)
		r.Host = "any.example"
		response, err := http.DefaultClient.Do(r)
		check(t, err)
		defer response.Body.Close()
		delete(response.Header, "Content-Length")
		if body, _ := io.ReadAll(response.Body); len(body) > 0 || len(response.Header) > 0 {
			t.Fatalf("%s shows %v and %q", path, response.Header, body)
		}
		return response.StatusCode
	}
	for _, addr := range []string{node.Addr, node.HTTP} {
		for path, want := range map[string]int{"/probe/live": 200, "/probe/ready": 200, "/probe/../metrics": 404} {
			if got := probe(addr, path); got != want {
				t.Errorf("%s got %d, want %d", path, got, want)
			}
		}
	}
	check(t, cluster.Kill(1))
	check(t, cluster.Kill(2))
	localtest.Eventually(t, "a node without a lease is not ready", func() bool { return probe(node.HTTP, "/probe/ready") == 503 })
	if got := probe(node.HTTP, "/probe/live"); got != 200 {
		t.Errorf("a node that is not ready says %d of its life", got)
	}
}

// With room to spare, only the deadlines end these.
func TestEveryWaitForACallerHasADeadline(t *testing.T) {
	t.Parallel()
	node := localtest.Start(t, local.Config{}).Nodes()[0]
	o := offender{Addr: node.Addr, HTTP: node.HTTP, From: []string{"127.0.0.1"}}
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	var waiting sync.WaitGroup
	for name, untilClosed := range map[string]func(){
		"silence": func() { io.Copy(io.Discard, o.dial(ctx, 0, node.HTTP)) },
		"a socket that is not read": func() {
			for conn, err := o.dial(ctx, 0, node.HTTP), error(nil); err == nil; {
				_, err = io.WriteString(conn, "POST /rowlock.v1.Locks/Begin HTTP/1.1\r\nHost: localhost\r\n\r\n")
			}
		},
		"a stream that gets no window": func() {
			o.openStreams(ctx, 0, func(c *h2) error {
				time.Sleep(100 * time.Millisecond)
				return c.open("GET", "/healthz")
			})
		},
	} {
		waiting.Go(func() {
			untilClosed()
			if ctx.Err() != nil {
				t.Errorf("the node put up with %s for a minute", name)
			}
		})
	}
	waiting.Wait()
}
