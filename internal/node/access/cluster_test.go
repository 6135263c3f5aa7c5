package access_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/credentials"

	"rowlock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/store"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func web(t *testing.T, dir string) *http.Client {
	tr := &http.Transport{TLSClientConfig: certstest.Presenting(t, dir), ForceAttemptHTTP2: true}
	t.Cleanup(tr.CloseIdleConnections)
	return &http.Client{Transport: tr, Timeout: 20 * time.Second}
}

// status returns 0 for no answer.
func status(c *http.Client, method, url string) int {
	r, _ := http.NewRequest(method, url, strings.NewReader("?"))
	r.Header.Set(api.VersionHeader, wire.Spoken.String())
	response, err := c.Do(r)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// served tries each way into a node with the certificate in dir, and lists those that work.
func served(t *testing.T, n local.Node, dir string) string {
	var ways []string
	note := func(way string, works bool) {
		if works {
			ways = append(ways, way)
		}
	}
	client, err := rowlock.Dial(t.Context(), []string{n.Addr}, rowlock.WithTLS(certstest.Presenting(t, dir)))
	note("link", err == nil)
	if err == nil {
		client.Close()
	}
	note("addr", status(web(t, dir), "GET", "https://"+n.Addr+"/healthz") != 0)
	note("http", status(web(t, dir), "GET", "https://"+n.HTTP+"/healthz") != 0)
	// The port's own word on a stranger, for etcd's client would only wait.
	conn, err := tls.Dial("tcp", n.Listen.Etcd, certstest.Presenting(t, dir))
	must(t, err)
	defer conn.Close()
	io.WriteString(conn, "GET /version HTTP/1.0\r\n\r\n")
	_, err = conn.Read(make([]byte, 1))
	note("etcd", !certs.Refused(err))
	note("peer", status(web(t, dir), "GET", "https://"+n.Listen.Peer+"/members") != 0)
	return strings.Join(ways, " ")
}

const everyWay = "link addr http etcd peer"

func TestEachPortChecksCertificates(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{TLS: true})
	n, ca := c.Nodes()[0], c.Authority()
	for name, holder := range map[string]struct{ dir, want string }{
		"no certificate": {"", ""},
		"expired":        {certstest.Issue(t, ca, certs.Node, -time.Minute), ""},
		"foreign":        {certstest.Issue(t, certstest.NewAuthority(t), certs.Node, time.Hour), ""},
		"no role":        {certstest.Issue(t, ca, certs.Nobody, time.Hour), ""},
		"client":         {c.Certs("client"), "link addr http"},
		"admin":          {c.Certs("admin"), "link addr http"},
		"node":           {c.Certs("n0"), everyWay},
	} {
		if got := served(t, n, holder.dir); got != holder.want {
			t.Errorf("%s gets in by %q, want %q", name, got, holder.want)
		}
	}
	for _, addr := range []string{n.Addr, n.HTTP, n.Listen.Etcd, n.Listen.Peer} {
		if got := status(http.DefaultClient, "GET", "http://"+addr+"/healthz"); got != 0 && got != http.StatusBadRequest {
			t.Errorf("%s answers %d without TLS", addr, got)
		}
	}
	etcd := store.New(credentials.NewTLS(certstest.Load(t, c.Certs("n0")).Dialling()))
	defer etcd.Close()
	etcd.SetMembers([]string{n.Listen.Etcd})
	_, err := placement.ReadCluster(t.Context(), etcd, "")
	must(t, err)

	t.Run("roles", func(t *testing.T) { testRoles(t, c) })
	t.Run("handles", func(t *testing.T) { testHandles(t, c) })
	t.Run("mistakes", func(t *testing.T) { testMistakes(t, c) })
}

func testRoles(t *testing.T, c *local.Cluster) {
	routes := map[certs.Role]string{
		certs.Client: "GET /readyz, GET /metrics, GET /v1/owner, POST /rowlock.v1.Locks/Begin, POST /grpc.health.v1.Health/Check",
		certs.Admin: "POST /v1/kill, POST /v1/drain, POST /v1/init, POST /v1/moment, POST /v1/recover, POST /v1/coordinators/move, POST /v1/coordinators/seating, POST /v1/keepers/give-up, " +
			"POST /v1/close, POST /v1/reopen, POST /v1/clear-marks, POST /rowlock.v1.Locks/CloseCluster, POST /rowlock.v1.Locks/ReopenCluster, POST /rowlock.v1.Locks/SetTable, " +
			"POST /v1/tables, GET /v1/tables, GET /v1/backup, GET /debug/pprof/heap, GET /v1/stats, " +
			"GET /v1/status, GET /v1/locks, GET /v1/waits, GET /v1/deadlocks, GET /v1/top, GET /v1/overview, GET /, GET /console/main.js",
		certs.Node: "POST /v1/lease, GET /v1/overdue, GET /v1/suspects, POST /v1/hello, POST /v1/plan, POST /v1/node/offer, POST /v1/node/holdings, POST /v1/node/streams, POST /v1/node/trunk, POST /v1/node/spares, POST /v1/node/feed, POST /v1/node/feed/relay, POST /v1/node/kill, GET /v1/node/report/x",
	}
	for role, name := range map[certs.Role]string{certs.Client: "client", certs.Admin: "admin", certs.Node: "n0"} {
		client := web(t, c.Certs(name))
		for least, list := range routes {
			for route := range strings.SplitSeq(list, ", ") {
				for _, addr := range []string{c.Nodes()[0].Addr, c.Nodes()[0].HTTP} {
					method, path, _ := strings.Cut(route, " ")
					if got := status(client, method, "https://"+addr+path); got == 0 || got == http.StatusNotFound || (got == http.StatusForbidden) != (role < least) {
						t.Errorf("%s got %d for %s", role, got, route)
					}
				}
			}
		}
	}
}

func testHandles(t *testing.T, c *local.Cluster) {
	as := func(dir string) pb.LocksClient {
		return pb.NewLocksClient(web(t, dir), "https://"+c.Nodes()[0].Addr, connect.WithGRPC())
	}
	owner, thief := as(c.Certs("client")), as(certstest.Issue(t, c.Authority(), certs.Client, time.Hour))
	txn, err := owner.Begin(t.Context(), &pb.BeginRequest{LeaseMs: 60_000})
	must(t, err)
	lock := &pb.LockRequest{Txn: txn.Txn, Mode: pb.Mode_EXCLUSIVE, Keys: []*pb.Key{{Int: new(int64(1))}}}
	_, err = owner.Lock(t.Context(), lock)
	must(t, err)
	_, locked := thief.Lock(t.Context(), lock)
	_, released := thief.Release(t.Context(), &pb.ReleaseRequest{Txn: txn.Txn})
	if locked == nil || released == nil {
		t.Errorf("with another's handle, Lock got %v and Release %v", locked, released)
	}
	must(t, c.Issue())
	_, err = as(c.Certs("client")).Validate(t.Context(), &pb.ValidateRequest{Txn: txn.Txn})
	must(t, err) // a renewed certificate is the same caller
}

func testMistakes(t *testing.T, c *local.Cluster) {
	free, claim, err := local.Reserve()
	must(t, err)
	defer claim.Close()
	plain := localtest.Start(t, local.Config{})
	plain.Stop()
	names := []string{"FREE", free.Addr, "LIVE", c.Nodes()[0].Addr, "NAME", plain.ClusterName(), "PLAIN", plain.Nodes()[0].Dir, "PORT", plain.Nodes()[0].Addr, "PKI", c.Authority().Dir,
		"EXPIRED", certstest.Issue(t, c.Authority(), certs.Node, -time.Minute), "FOREIGN", certstest.Issue(t, certstest.NewAuthority(t), certs.Node, time.Hour)}
	for line, want := range map[string]string{
		"node --cluster x --dir NEW --listen 0.0.0.0:7400 --advertise 192.0.2.1:7400":     "--certs, or allow that with --insecure",
		"node --cluster x --dir NEW --listen FREE --peer-listen 0.0.0.0:7400":             "--insecure",
		"node --cluster x --dir NEW --listen FREE --certs NEW":                            "no such file",
		"node --cluster x --dir NEW --listen FREE --certs EXPIRED":                        "has expired",
		"node --cluster x --dir NEW --listen FREE --certs PKI/admin":                      "needs one with the role node",
		"node --cluster x --dir NEW --listen FREE --certs PKI/n0 --advertise elsewhere:1": "--host elsewhere",
		"node --cluster x --dir NEW --listen FREE --certs FOREIGN --join LIVE":            "unknown authority",
		"node --cluster x --dir NEW --listen FREE --join LIVE":                            "wants a certificate",
		"node --cluster NAME --dir PLAIN --listen PORT --certs PKI/n0":                    "a cluster without TLS",
		"status --addr LIVE": "wants a certificate",
		"kill 0000000000000001-1 --addr LIVE --certs PKI/client": "needs a certificate with the role admin",
		"certs ca --dir PKI":          "holds a CA already",
		"certs client x --dir NEW":    "there is no CA",
		"certs client ../x --dir PKI": "cannot be the name",
		"certs node x --dir PKI":      "host",
	} {
		localtest.WantMistake(t, strings.NewReplacer(append(names, "NEW", t.TempDir())...).Replace(line), want)
	}
}

// Its certificate even names the right host.
func TestOnlyANodeCanPoseAsANode(t *testing.T) {
	t.Parallel()
	ca := certstest.NewAuthority(t)
	victim := certstest.Load(t, certstest.Issue(t, ca, certs.Client, time.Hour))
	roleBlind := victim.Dialling() // as curl or another language's library would be
	roleBlind.VerifyConnection = nil
	for _, role := range []certs.Role{certs.Client, certs.Admin, certs.Node} {
		config := certstest.Presenting(t, certstest.Issue(t, ca, role, time.Hour))
		config.NextProtos = []string{transport.Protocol}
		l, err := tls.Listen("tcp", "127.0.0.1:0", config)
		must(t, err)
		defer l.Close()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				conn.(*tls.Conn).Handshake()
				conn.Close()
			}
		}()
		_, port, _ := net.SplitHostPort(l.Addr().String())
		for host, named := range map[string]bool{"127.0.0.1": true, "localhost": false} {
			for _, config := range []*tls.Config{victim.Dialling(), roleBlind} {
				conn, err := tls.Dial("tcp", net.JoinHostPort(host, port), config)
				if err == nil {
					conn.Close()
				}
				if (err == nil) != (role == certs.Node && named) {
					t.Errorf("dialling a %s at %s: %v", role, host, err)
				}
			}
		}
	}
}

func TestTheCAIsReplacedUnderARunningCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{TLS: true, Nodes: 3, Shards: 3})
	ca, before := c.Authority(), c.Nodes()
	old := certstest.Issue(t, ca, certs.Node, time.Hour)
	client, err := rowlock.Dial(t.Context(), c.Seeds(), rowlock.WithCerts(c.Certs("client")), rowlock.WithLease(time.Minute))
	must(t, err)
	defer client.Close()
	txn := client.Begin()
	for table := range rowlock.Table(3) {
		_, err = txn.Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(1))
		must(t, err)
	}
	// trust hands out the bundle, and waits until each etcd member has taken it up.
	trust := func(changes int) {
		bundle, err := os.ReadFile(filepath.Join(ca.Dir, certs.BundleFile))
		for _, name := range []string{"n0", "n1", "n2", "admin", "client"} {
			must(t, errors.Join(err, os.WriteFile(filepath.Join(c.Certs(name), certs.BundleFile), bundle, 0o644)))
		}
		for _, n := range before {
			localtest.Eventually(t, n.Name+" has the bundle", func() bool {
				log, _ := os.ReadFile(n.Log)
				if renewed := strings.Count(string(log), "the CA bundle has changed"); renewed > changes {
					t.Fatalf("%s renewed its member %d times for %d changes", n.Name, renewed, changes)
				}
				return strings.Contains(string(log), fmt.Sprintf("sha256=%x", sha256.Sum256(bundle)))
			})
		}
		must(t, c.WaitReady(t.Context()))
	}
	must(t, ca.Create())
	trust(1)
	must(t, c.Issue())
	must(t, ca.Retire())
	trust(2) // a member could not have joined again if anyone still presented, or only trusted, the old CA
	for _, n := range before {
		if got := served(t, n, old); got != "" {
			t.Errorf("the old CA still gets in by %q", got)
		}
	}
	// A key that does not fit its certificate changes nothing.
	must(t, os.WriteFile(filepath.Join(c.Certs("n0"), certs.KeyFile), nil, 0o600))
	localtest.Eventually(t, "n0 says so", func() bool {
		log, _ := os.ReadFile(before[0].Log)
		return strings.Contains(string(log), "keeping the certificates in use")
	})
	if got := served(t, before[0], c.Certs("n1")); got != everyWay {
		t.Errorf("the new CA gets in by %q", got)
	}
	must(t, c.Issue())
	// Shards move, and the client connects again, under the new CA.
	admin, err := api.NewClient(c.Certs("admin"))
	must(t, errors.Join(err, admin.Drain(t.Context(), before[2].Addr, api.Drain{})))
	must(t, txn.Validate(t.Context()))
}

// Neither of the other two can renew its member of etcd, since the quorum needs both.
func TestACoordinatorThatWasAwayWhileTheCAChangedVotesAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{TLS: true, Nodes: 3, Shards: 3})
	must(t, c.Kill(2))
	must(t, c.Authority().Create())
	must(t, c.Issue())
	must(t, c.StartNode(2))
	admin, err := api.NewClient(c.Certs("admin"))
	must(t, err)
	localtest.Eventually(t, "n2 votes again", func() bool {
		log, _ := os.ReadFile(c.Nodes()[2].Log)
		return strings.Count(string(log), "now votes as a coordinator") > 1 && admin.Ready(t.Context(), c.Nodes()[2].Addr) == nil
	})
	if log, _ := os.ReadFile(c.Nodes()[0].Log); strings.Count(string(log), "starting etcd afresh") > 1 {
		t.Error("the cluster has lost its locks")
	}
}

// A renewal is left half done on two coordinators of three. They are then needed for the quorum, and one of them for a new connection.
func TestCertificatesThatDoNotFitCostANodeNothing(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere etcd reads the folder's own files")
	}
	c := localtest.Start(t, local.Config{TLS: true, Nodes: 3, Shards: 3})
	renewed, err := os.ReadFile(filepath.Join(certstest.Issue(t, c.Authority(), certs.Node, time.Hour), certs.CertFile))
	for _, n := range c.Nodes()[:2] {
		must(t, errors.Join(err, os.WriteFile(filepath.Join(c.Certs(n.Name), certs.CertFile), renewed, 0o644)))
	}
	locks := pb.NewLocksClient(web(t, c.Certs("client")), "https://"+c.Nodes()[0].Addr, connect.WithGRPC())
	if _, err := locks.Begin(t.Context(), &pb.BeginRequest{}); err != nil {
		t.Errorf("the public API says %v", err)
	}
	must(t, c.Kill(2))
	must(t, c.StartNode(2))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, c.WaitReady(ctx))
}

// A node sends a request with its own certificate to the address that an admin names. That must not choose the path too.
func TestAnAdminCannotBorrowANodesCertificate(t *testing.T) {
	c := localtest.Start(t, local.Config{TLS: true})
	n := c.Nodes()[0]
	admin, err := api.NewClient(c.Certs("admin"))
	must(t, err)
	stats, err := admin.Stats(t.Context(), n.Addr)
	must(t, err)
	for _, try := range []struct {
		address, what string
		status        int
	}{
		{n.Listen.Peer + "/raft#", "etcd's raft port has answered it", http.StatusPreconditionFailed},
		{fmt.Sprintf("%s/v1/lease?from=%[1]s&to=%s#", n.Addr, stats.Incarnation),
			"it has taken the place of the connection over which the node gets its lease", http.StatusSwitchingProtocols},
	} {
		_, err := admin.MoveCoordinator(t.Context(), n.Addr, api.MoveCoordinator{From: n.Name, To: try.address})
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == try.status {
			t.Errorf("an admin named the address %s, and %s: %d %s", try.address, try.what, refusal.Status, refusal.Message)
		}
	}
}
