package access_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/bench"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// The node may open few files, so that a flood of several times as many is quick to make.
const (
	files = 600
	kept  = 1200 // connections that the flood keeps open to each port
)

// flood opens connections that say nothing, garbage, or the start of something, and leaves them open.
func flood(ctx context.Context, addr string, insider *tls.Config, opened *atomic.Int64) {
	noise := rand.NewChaCha8([32]byte{})
	open := make([]net.Conn, kept)
	for i := 0; ctx.Err() == nil; i++ {
		conn, err := net.DialTimeout("tcp", addr, time.Second)
		if err != nil {
			continue
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		if open[i%kept] != nil {
			open[i%kept].Close()
		}
		open[i%kept] = conn
		switch garbage := make([]byte, 200); i % 16 {
		case 0, 1:
			noise.Read(garbage)
			conn.Write(garbage)
		case 2:
			conn.Write([]byte("GET /healthz HTTP/1.1\r\nHost: "))
		case 3:
			conn.Write([]byte("\x16\x03\x01\x40\x00\x01"))
		case 4:
			go func() {
				if link, err := transport.Client(ctx, conn, insider); err == nil {
					link.Queue(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: fmt.Appendf(nil, "%16d", i), Generation: 1, LeaseNs: int64(time.Hour)}})
					link.Flush()
				}
			}()
		}
		opened.Add(1)
		time.Sleep(time.Millisecond)
	}
}

func TestAFloodLeavesANightRunning(t *testing.T) {
	suite.Long(t)
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secure), func(t *testing.T) {
			c := localtest.Start(t, local.Config{TLS: secure, Shards: 8, Wrap: func(_ int, argv []string) []string {
				return append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh"}, argv...)
			}})
			n := c.Nodes()[0]
			ports, insider := []string{n.Addr, n.HTTP}, (*tls.Config)(nil)
			if secure {
				ports, insider = append(ports, n.Listen.Etcd, n.Listen.Peer), certstest.Presenting(t, c.Certs("client"))
			}
			ctx, stop := context.WithCancel(t.Context())
			var flooding sync.WaitGroup
			var opened atomic.Int64
			for _, addr := range ports {
				flooding.Go(func() { flood(ctx, addr, insider, &opened) })
			}
			defer flooding.Wait()
			defer stop()
			// The night's own clients arrive when the node is already full.
			localtest.Eventually(t, "the flood is up", func() bool { return opened.Load() > 2*files })
			if open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID)); len(open) > files*9/10 {
				t.Errorf("the node has %d of its %d files open", len(open), files)
			}
			night := exec.Command(localtest.Binary(t), "bench", "night", "--addr", n.Addr, "--certs", c.Certs("admin"), "--json",
				"--rate", "300", "--rows", "50000", "--duration", "2s", "--warmup", "0s", "--no-day", "--consoles", "1")
			night.Stderr = t.Output()
			out, err := night.Output()
			must(t, err)
			var result bench.Result
			must(t, json.Unmarshal(out, &result))
			for name, want := range map[string]bench.Number{"rows_settled": 50_000, "failed": 0, "conflicts": 0, "reaped": 0} {
				if got, ok := result.Figure(name); !ok || got != want {
					t.Errorf("%s is %v, want %v", name, got, want)
				}
			}
			admin, err := api.NewClient(c.Certs("admin"))
			must(t, err)
			stop()
			must(t, admin.Ready(t.Context(), n.Addr))
			t.Logf("%d connections were opened", opened.Load())
		})
	}
}
