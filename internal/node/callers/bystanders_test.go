package callers_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"rowlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

var (
	offendFor  = flag.Duration("offend-for", 0, "commit each offence for this long, not 3 s, and also compare the bystanders' p99 with that before")
	lockMemory = flag.Int64("lock-memory", 64<<20, "of the node that is offended, in bytes")
	workRate   = flag.Int("bystander-rate", 200, "transactions a second, in each of their three ways")
	nodeCores  = flag.String("node-cores", "", "run the node on these cores, as taskset lists them")
	otherCores = flag.String("offender-cores", "", "likewise for the offender")
)

// The bystanders hold locks in one table and take them in another, of the same shard.
const workTable, heldTable = 2, 2 + 64

const offenderEnv = "ROWLOCK_TEST_OFFENDER"

func TestMain(m *testing.M) {
	if plan := os.Getenv(offenderEnv); plan != "" {
		var o offender
		if err := json.Unmarshal([]byte(plan), &o); err != nil {
			panic(err)
		}
		go o.run(context.Background())
		io.Copy(io.Discard, os.Stdin) // until the test closes it, or dies
		return
	}
	m.Run()
}

func TestNoOffenceHarmsABystander(t *testing.T) {
	suite.Long(t)
	for _, o := range offences {
		t.Run(o.name, func(t *testing.T) { offend(t, ownCertificate, o) })
	}
	but := func(left func(offence) bool) []offence {
		return slices.DeleteFunc(slices.Clone(offences), func(o offence) bool { return o.alone || left(o) })
	}
	stalls := but(func(o offence) bool { return o.flood })
	t.Run("all stalls", func(t *testing.T) { offend(t, ownCertificate, stalls...) })
	t.Run("all stalls and floods", func(t *testing.T) {
		offend(t, ownCertificate, but(func(o offence) bool { return o.forged })...)
	})
	// A flood cannot be told from the honest load of those with the same certificate, and no such protection is promised.
	t.Run("all stalls with the bystanders' certificate and address", func(t *testing.T) { offend(t, sameCertificate, stalls...) })
	t.Run("all stalls without TLS from the bystanders' address", func(t *testing.T) {
		offend(t, noCertificate, but(func(o offence) bool { return o.flood || o.byStranger })...)
	})
	t.Run("wide calls without TLS from another address", func(t *testing.T) {
		offend(t, ownAddress, slices.DeleteFunc(slices.Clone(offences), func(o offence) bool { return o.name != "wide calls of large transactions" })...)
	})
	// The offender needs cores of its own for these. Otherwise it starves the node and the bystanders' process, which no node can prevent.
	if *otherCores != "" {
		t.Run("all forgeries", func(t *testing.T) { offend(t, ownCertificate, but(func(o offence) bool { return !o.forged })...) })
		t.Run("everything", func(t *testing.T) { offend(t, ownCertificate, offences...) })
	}
}

type disguise int

const (
	ownCertificate disguise = iota // and two addresses of its own
	sameCertificate
	noCertificate
	ownAddress // and no certificate
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func onCores(cores string, argv ...string) []string {
	if cores == "" {
		return argv
	}
	return append([]string{"taskset", "-c", cores}, argv...)
}

// offend has some offences committed against a node, while bystanders hold locks there and take others.
func offend(t *testing.T, as disguise, chosen ...offence) {
	lockMemory := max(*lockMemory, chosen[0].lockMemory)
	cluster := localtest.Start(t, local.Config{TLS: as < noCertificate, LockMemory: lockMemory,
		Wrap: func(_ int, argv []string) []string { return onCores(*nodeCores, argv...) }})
	node := cluster.Nodes()[0]
	o := offender{Addr: node.Addr, HTTP: node.HTTP, Certs: cluster.Certs("client"), From: []string{"127.0.0.1"}}
	for _, offence := range chosen {
		o.Offences = append(o.Offences, offence.name)
	}
	named := [...]string{ownCertificate: `client "offender"`, sameCertificate: `client "client"`, noCertificate: "127.0.0.1", ownAddress: "127.0.0.2"}[as]
	if chosen[0].byStranger {
		named = "127.0.0.2"
	}
	if as == ownAddress {
		o.From = []string{"127.0.0.2"}
	} else if as == ownCertificate {
		o.Certs, o.From = t.TempDir(), []string{"127.0.0.2", "127.0.0.3"}
		check(t, cluster.Authority().Issue(o.Certs, certs.Identity{Role: certs.Client, Name: "offender"}, time.Hour))
	}
	b := newBystanders(t, node, cluster.Certs("client"))
	b.mayBeRefused = slices.ContainsFunc(chosen, func(o offence) bool { return o.fills })
	stillHeld := b.hold()
	var calm map[string]time.Duration
	if *offendFor > 0 {
		calm = b.work(min(*offendFor, 10*time.Second))
	}
	stop := o.start(t)
	offended := b.work(cmp.Or(*offendFor, 3*time.Second))
	isNamed := func() bool {
		log, _ := os.ReadFile(node.Log)
		quoted := regexp.QuoteMeta(strings.Trim(strconv.Quote(named), `"`))
		return regexp.MustCompile(`\nrowlock_caller_limited_total\{caller="`+regexp.QuoteMeta(strings.ReplaceAll(named, `"`, `\"`))).MatchString(b.scrape()) &&
			regexp.MustCompile(`limiting a caller.* caller="?`+quoted).Match(log)
	}
	if chosen[0].forged {
		t.Logf("named: %t", isNamed())
	} else {
		// On a slow machine the offence takes longer to reach a limit.
		localtest.Eventually(t, "the metrics and the log name "+named, func() bool { return t.Failed() || isNamed() })
	}
	if len(chosen) == 1 && chosen[0].fills {
		b.workSlowly()
	}
	stillHeld()
	stop()

	admin, err := api.NewClient(cluster.Certs("admin"))
	check(t, err)
	stats, err := admin.Stats(t.Context(), node.Addr)
	check(t, err)
	// This is what docs/operations.md tells operators to allow.
	if allowed := lockMemory*3/2 + 512<<20; stats.PeakRSS > allowed {
		t.Errorf("the node grew to %d MiB, and is allowed %d", stats.PeakRSS>>20, allowed>>20)
	}
	t.Logf("peak memory %d MiB, CPU %.1f s; p99 %v, and before %v", stats.PeakRSS>>20, stats.CPUSeconds, offended, calm)
	for way, p99 := range calm {
		if offended[way] > 3*p99 && !slices.ContainsFunc(chosen, func(o offence) bool { return o.flood }) {
			t.Errorf("the p99 of %s rose from %v to %v", way, p99, offended[way])
		}
	}
}

func (o offender) start(t *testing.T) (stop func()) {
	plan, _ := json.Marshal(o)
	argv := onCores(*otherCores, os.Args[0])
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), offenderEnv+"="+string(plan)), t.Output()
	stdin, err := cmd.StdinPipe()
	check(t, errors.Join(err, cmd.Start()))
	stop = sync.OnceFunc(func() {
		stdin.Close()
		if err := cmd.Wait(); err != nil {
			t.Errorf("the offender: %v", err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func scheme(certs string) string {
	if certs == "" {
		return "http"
	}
	return "https"
}

func webClient(certs string, http2 bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: presenting(certs), Protocols: new(http.Protocols), MaxIdleConnsPerHost: 100}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetHTTP2(http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	return &http.Client{Transport: transport}
}

func exclusive(txn string, table uint64, key int64) *pb.LockRequest {
	return &pb.LockRequest{Txn: txn, Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: []*pb.Key{{Int: &key}}}
}

// bystanders use a node in each of the three ways, with the default leases.
type bystanders struct {
	t           *testing.T
	site, certs string
	native      *rowlock.Client
	public      map[string]pb.LocksClient
	// For want of lock memory.
	mayBeRefused bool
}

func newBystanders(t *testing.T, node local.Node, certs string) *bystanders {
	native, err := rowlock.Dial(t.Context(), []string{node.Addr}, rowlock.WithCerts(certs))
	check(t, err)
	t.Cleanup(func() { native.Close() })
	site := scheme(certs) + "://" + node.HTTP
	return &bystanders{t, site, certs, native, map[string]pb.LocksClient{
		"gRPC": pb.NewLocksClient(webClient(certs, true), site, connect.WithGRPC()),
		"JSON": pb.NewLocksClient(webClient(certs, false), site, connect.WithProtoJSON()),
	}, false}
}

func (b *bystanders) wrong(err error) bool {
	return err != nil && !(b.mayBeRefused && strings.Contains(err.Error(), "short of lock memory"))
}

// hold takes a lock in each way and keeps it alive, until the function that it returns has checked that none was lost.
func (b *bystanders) hold() (stillHeld func()) {
	ctx, stop := context.WithTimeout(b.t.Context(), 2**offendFor+2*localtest.Patience)
	txn := b.native.Begin()
	_, err := txn.Lock(ctx, heldTable, rowlock.Exclusive, rowlock.Int(0))
	check(b.t, err)
	validate := map[string]func() error{"Go": func() error { return txn.Validate(ctx) }}
	for way, locks := range b.public {
		begun, err := locks.Begin(ctx, &pb.BeginRequest{})
		check(b.t, err)
		_, err = locks.Lock(ctx, exclusive(begun.Txn, heldTable, int64(len(validate))))
		check(b.t, err)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				locks.KeepAlive(ctx, &pb.KeepAliveRequest{Txns: []string{begun.Txn}})
			}
		}()
		validate[way] = func() error {
			_, err := locks.Validate(ctx, &pb.ValidateRequest{Txn: begun.Txn})
			return err
		}
	}
	return func() {
		defer stop()
		for way, validate := range validate {
			if err := validate(); err != nil {
				b.t.Errorf("the holder that uses %s: %v", way, err)
			}
		}
		rival := b.native.Begin()
		if taken, _, err := rival.LockAvailable(ctx, heldTable, rowlock.Exclusive, 3, rowlock.Int(0), rowlock.Int(1), rowlock.Int(2)); len(taken) > 0 || b.wrong(err) {
			b.t.Errorf("a rival was granted %v of the holders' keys: %v", taken, err)
		}
	}
}

// ways returns a short transaction in each.
func (b *bystanders) ways() map[string]func(context.Context, int64) error {
	ways := map[string]func(context.Context, int64) error{"Go": func(ctx context.Context, key int64) error {
		txn := b.native.Begin()
		_, err := txn.Lock(ctx, workTable, rowlock.Exclusive, rowlock.Int(key))
		return errors.Join(err, txn.Release(ctx))
	}}
	for way, locks := range b.public {
		ways[way] = func(ctx context.Context, key int64) error {
			begun, err := locks.Begin(ctx, &pb.BeginRequest{})
			if err != nil {
				return err
			}
			_, locked := locks.Lock(ctx, exclusive(begun.Txn, workTable, key))
			_, released := locks.Release(ctx, &pb.ReleaseRequest{Txn: begun.Txn})
			return errors.Join(locked, released)
		}
	}
	return ways
}

// workSlowly has one transaction open at a time, so its ration of lock memory is enough however slow the machine is.
func (b *bystanders) workSlowly() {
	ctx, cancel := context.WithTimeout(b.t.Context(), 2*localtest.Patience)
	defer cancel()
	for way, transact := range b.ways() {
		for range 5 {
			if err := transact(ctx, rand.Int64()); err != nil {
				b.t.Errorf("a lone transaction that uses %s: %v", way, err)
			}
		}
	}
}

// work begins short transactions in each way, and scrapes the metrics and closes rings meanwhile. It returns the p99 of each way.
func (b *bystanders) work(duration time.Duration) map[string]time.Duration {
	ways := b.ways()
	ctx, cancel := context.WithTimeout(b.t.Context(), duration+10*time.Second)
	defer cancel()
	var running sync.WaitGroup
	var mu sync.Mutex
	var slowestRing time.Duration
	times, failures, ticks := map[string][]time.Duration{}, map[string][]error{}, time.Tick(time.Second/time.Duration(*workRate))
	for tick, end := int64(0), time.Now().Add(duration); (<-ticks).Before(end); tick++ {
		if tick%100 == 0 {
			running.Go(func() { b.scrape() })
			running.Go(func() {
				took, err := b.ring(ctx)
				mu.Lock()
				defer mu.Unlock()
				slowestRing = max(slowestRing, took)
				if b.wrong(err) {
					b.t.Errorf("a ring of two: %v", err)
				}
			})
		}
		for way, transact := range ways {
			running.Go(func() {
				began := time.Now()
				err := transact(ctx, rand.Int64())
				mu.Lock()
				defer mu.Unlock()
				times[way] = append(times[way], time.Since(began))
				if b.wrong(err) {
					failures[way] = append(failures[way], err)
				}
			})
		}
	}
	running.Wait()
	b.t.Logf("the slowest ring took %v", slowestRing.Round(time.Millisecond))
	p99 := map[string]time.Duration{}
	for way, all := range times {
		slices.Sort(all)
		p99[way] = all[len(all)*99/100].Round(10 * time.Microsecond)
		if len(failures[way]) > 0 {
			b.t.Errorf("%d of %d transactions that use %s failed, the first with: %v", len(failures[way]), len(all), way, failures[way][0])
		}
	}
	return p99
}

// ring closes a cycle across two shards, which takes a searcher to find, and returns how long it stood.
func (b *bystanders) ring(ctx context.Context) (time.Duration, error) {
	txns, key := []*rowlock.Txn{b.native.Begin(), b.native.Begin()}, rowlock.Int(rand.Int64())
	for i, txn := range txns {
		defer txn.Release(ctx)
		if _, err := txn.Lock(ctx, rowlock.Table(workTable+i), rowlock.Exclusive, key); err != nil {
			return 0, err
		}
	}
	closed, ended := time.Now(), make(chan error, len(txns))
	for i, txn := range txns {
		go func() {
			_, err := txn.Lock(ctx, rowlock.Table(workTable+1-i), rowlock.Exclusive, key)
			ended <- err
		}()
	}
	err := <-ended
	if errors.Is(err, rowlock.ErrDeadlock) {
		return time.Since(closed), nil
	}
	return 0, cmp.Or(err, errors.New("a call on the cycle was granted"))
}

// scrape uses a new connection each time.
func (b *bystanders) scrape() string {
	web := webClient(b.certs, false)
	defer web.CloseIdleConnections()
	web.Timeout = 10 * time.Second // Prometheus's default
	response, err := web.Get(b.site + "/metrics")
	var page []byte
	if err == nil {
		defer response.Body.Close()
		page, err = io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", response.Status, page)
		}
	}
	if err != nil {
		b.t.Errorf("a scrape failed: %v", err)
	}
	return string(page)
}
