package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/node/api"
	"rowlock/lab/workload"
)

// LargeStep is what transactions felt of somebody else's large request, with which they have no key in common.
type LargeStep struct {
	Before  Histogram     `json:"before"` // their waits once the case was set up, and before its large request
	During  Histogram     `json:"during"`
	Aborted int           `json:"aborted"` // transactions that lost their locks, idle ones included
	Took    time.Duration `json:"took_ns"` // the large request itself, if it has an end
}

// A stepCase sets a scene, and returns the large request to make in it.
type stepCase struct {
	name          string
	nodes, shards int // unless 0, the cluster that it needs
	prepare       func(*stepScene) (request func())
}

var stepCases = []stepCase{
	{name: "ranges", prepare: (*stepScene).rangesAwaitManyHolders},
	{name: "replacement", prepare: (*stepScene).replacementAwaitsManyHolders},
	{name: "shared-row", prepare: (*stepScene).manyCallsAwaitManyReaders},
	{name: "tables", prepare: (*stepScene).withdrawalsAmongManyTables},
	{name: "release", prepare: (*stepScene).releaseOfManyCalls},
	{name: "shards", prepare: (*stepScene).manyShardsOpen, nodes: 3, shards: keyspace.MaxShards},
	{name: "exact-keys", prepare: (*stepScene).settlementStaysExact},
	{name: "refusal", prepare: (*stepScene).refusalOfManyLongKeys},
}

func stepCaseNames() (names []string) {
	for _, c := range stepCases {
		names = append(names, c.name)
	}
	return names
}

// withCluster returns c with the cluster that its case needs.
func (c Config) withCluster() Config {
	if i := slices.Index(stepCaseNames(), c.Case); i >= 0 {
		c.Nodes, c.Shards = cmp.Or(stepCases[i].nodes, c.Nodes), cmp.Or(stepCases[i].shards, c.Shards)
	}
	return c
}

// The tables of a case. The unrelated calls go to another shard, unless the case says otherwise.
const largeTable, unrelatedTable, ownTable rowlock.Table = 0, 1, 2

// A stepScene is one run of a case.
type stepScene struct {
	runner
	ctx          context.Context // ends when the measuring does
	actor, other *rowlock.Client // the client that makes the large request, and another
	unrelated    rowlock.Table
	background   sync.WaitGroup
	drawn        atomic.Uint64 // scattered keys

	mu     sync.Mutex
	result LargeStep
	err    error
}

// largeStep makes unrelated calls from both clients, for the run's duration before the large request and for as long after.
func (r runner) largeStep(ctx context.Context) (*Result, error) {
	actor, isRowlock := r.clients[0].(workload.Rowlock)
	if !isRowlock || r.sys.Cluster == nil {
		return nil, errors.New("large-step needs a rowlock cluster")
	}
	ctx, cancel := context.WithCancel(ctx)
	s := &stepScene{runner: r, ctx: ctx, actor: actor.Client, other: r.clients[len(r.clients)-1].(workload.Rowlock).Client, unrelated: unrelatedTable}
	defer s.background.Wait()
	defer cancel()

	request := stepCases[slices.Index(stepCaseNames(), r.Case)].prepare(s)
	idle := []*rowlock.Txn{s.holder(s.actor, s.unrelated, rowlock.Exclusive, -1), s.holder(s.other, s.unrelated, rowlock.Exclusive, -2)}
	if err := s.failure(); err != nil {
		return nil, err
	}
	result := r.newResult(clock.Now())
	s.callUnrelated(&s.result.Before, func() {})
	r.sample(ctx, result, false)
	s.callUnrelated(&s.result.During, request)
	r.sample(ctx, result, false)
	for _, t := range idle {
		s.noteAbort(t.Validate(ctx))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	result.LargeStep = new(s.result)
	return result, s.err
}

// callUnrelated times calls from when they were due, for the run's duration or until request returns if that is later.
func (s *stepScene) callUnrelated(waits *Histogram, request func()) {
	requested := make(chan struct{})
	go func() {
		defer close(requested)
		request()
	}()
	var calls sync.WaitGroup
	defer calls.Wait()
	start := time.Now()
	for n := 0; s.ctx.Err() == nil; n++ {
		due := start.Add(time.Duration(float64(n) / s.Rate * float64(time.Second)))
		select {
		case <-requested:
			if due.Sub(start) > s.Duration {
				return
			}
		default:
		}
		time.Sleep(time.Until(due))
		calls.Go(func() {
			t := []*rowlock.Client{s.actor, s.other}[n%2].Begin(rowlock.WithLockTimeout(10 * time.Second))
			_, err := t.Lock(s.ctx, s.unrelated, rowlock.Exclusive, rowlock.Int(2*rand.Int64N(keySpace)+1))
			s.mu.Lock()
			waits.Record(time.Since(due), err != nil)
			s.mu.Unlock()
			s.noteAbort(t.Release(s.ctx))
		})
	}
}

// keySpace is what scattered keys are drawn from. The unrelated calls take the odd ones, and the cases the even.
const keySpace = 1 << 40

func (s *stepScene) noteAbort(err error) {
	if errors.Is(err, rowlock.ErrAborted) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.result.Aborted++
	}
}

// check notes an error that keeps the case from being what it says.
func (s *stepScene) check(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = cmp.Or(s.err, err)
}

func (s *stepScene) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

func (s *stepScene) timed(f func()) {
	began := time.Now()
	f()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result.Took = time.Since(began)
}

// size scales one of a case's numbers.
func (s *stepScene) size(n int) int { return max(int(float64(n)*s.Scale), 2) }

func (s *stepScene) holder(c *rowlock.Client, table rowlock.Table, mode rowlock.Mode, keys ...int64) *rowlock.Txn {
	t := c.Begin()
	_, err := t.Lock(s.ctx, table, mode, intKeys(keys)...)
	s.check(err)
	return t
}

// involved begins a transaction that holds a key, so that deadlock detection has to follow its waits.
func (s *stepScene) involved() *rowlock.Txn {
	return s.holder(s.actor, ownTable, rowlock.Exclusive, rand.Int64())
}

func intKeys(numbers []int64) (keys []rowlock.Key) {
	for _, n := range numbers {
		keys = append(keys, rowlock.Int(n))
	}
	return keys
}

// scattered returns even keys from all over the key space, and none twice: a multiple of an odd number runs through them all.
func (s *stepScene) scattered(n int) (keys []int64) {
	for range n {
		keys = append(keys, 2*int64(s.drawn.Add(1)*0x9e3779b97f4a7c15%keySpace))
	}
	return keys
}

// inParallel calls f with every number below n, from a few goroutines.
func inParallel(n int, f func(int)) {
	const workers = 32
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < n; i += workers {
				f(i)
			}
		})
	}
	wg.Wait()
}

// await starts n calls that are expected to wait, ten in a millisecond: a burst of goroutines would hold up this process.
func (s *stepScene) await(n int, call func(i int)) {
	for i := range n {
		s.background.Go(func() { call(i) })
		if i%10 == 9 {
			time.Sleep(time.Millisecond)
		}
	}
}

// manyHolders has 100,000 transactions hold 15 keys each.
func (s *stepScene) manyHolders(c *rowlock.Client) {
	inParallel(s.size(100_000), func(int) { s.holder(c, largeTable, rowlock.Exclusive, s.scattered(15)...) })
}

func (s *stepScene) rangesAwaitManyHolders() func() {
	s.manyHolders(s.other)
	return func() {
		s.await(5, func(int) {
			_, err := s.involved().LockRange(s.ctx, largeTable, rowlock.Exclusive, rowlock.Int(0), rowlock.Int(2*keySpace))
			s.noteAbort(err)
		})
	}
}

func (s *stepScene) replacementAwaitsManyHolders() func() {
	s.manyHolders(s.other)
	return func() {
		s.await(1, func(int) {
			var err error
			for t := s.involved(); err == nil; {
				_, err = t.Lock(s.ctx, largeTable, rowlock.Exclusive, intKeys(s.scattered(s.CallSize))...)
			}
			s.noteAbort(err)
		})
	}
}

func (s *stepScene) manyCallsAwaitManyReaders() func() {
	inParallel(s.size(2000), func(int) { s.holder(s.other, largeTable, rowlock.Shared, 0) })
	t := s.involved()
	return func() {
		s.await(s.size(2000), func(int) {
			_, _ = t.Lock(s.ctx, largeTable, rowlock.Exclusive, rowlock.Int(0)) // it waits until the end
		})
	}
}

// withdrawalsAmongManyTables asks for 100,000 tables of one shard, and makes do with as many as it may have.
func (s *stepScene) withdrawalsAmongManyTables() func() {
	s.holder(s.other, largeTable, rowlock.Exclusive, 0)
	t := s.holder(s.actor, largeTable, rowlock.Exclusive, 2)
	inParallel(s.size(100_000), func(i int) {
		if _, err := t.Lock(s.ctx, rowlock.Table((i+1)*s.actor.Shards()), rowlock.Exclusive, rowlock.Int(0)); !errors.Is(err, rowlock.ErrLimit) {
			s.check(err)
		}
	})
	return func() {
		ctx, cancel := context.WithTimeout(s.ctx, s.Duration/4)
		defer cancel()
		var calls sync.WaitGroup
		for range 64 {
			calls.Go(func() { _, _ = t.Lock(ctx, largeTable, rowlock.Exclusive, rowlock.Int(0)) }) // it is withdrawn
		}
		calls.Wait()
		s.timed(func() { s.noteAbort(t.Release(s.ctx)) })
	}
}

func (s *stepScene) releaseOfManyCalls() func() {
	n := s.size(20_000)
	inParallel(n, func(i int) { s.holder(s.other, largeTable, rowlock.Exclusive, int64(2*i)) })
	t := s.involved()
	return func() {
		s.await(n, func(i int) {
			_, _ = t.Lock(s.ctx, largeTable, rowlock.Exclusive, rowlock.Int(int64(2*i))) // the release fails it
		})
		time.Sleep(s.Duration / 4)
		s.timed(func() { s.noteAbort(t.Release(s.ctx)) })
	}
}

// manyShardsOpen kills a node of three, so that the others open its 1,365 shards in front of 400 clients.
func (s *stepScene) manyShardsOpen() func() {
	cluster := s.sys.Cluster
	if cluster.local == nil {
		s.check(errors.New("this case kills a node, so it needs a cluster of its own"))
		return nil
	}
	// The node that leads etcd is spared: an election is another matter.
	nodes := slices.Clone(cluster.status.Nodes)
	doomed := nodes[slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return !n.Leader })]
	spared := slices.DeleteFunc(nodes, func(n api.NodeStatus) bool { return n.Name == doomed.Name })
	s.unrelated = rowlock.Table(spared[0].Shards[0])
	inParallel(s.size(400), func(int) {
		conn, err := s.sys.Connect(s.ctx)
		s.check(err)
		if err != nil {
			return
		}
		for _, n := range spared {
			s.check(s.holder(conn.(workload.Rowlock).Client, rowlock.Table(n.Shards[0]), rowlock.Shared, 0).Release(s.ctx))
		}
		s.background.Go(func() {
			<-s.ctx.Done()
			conn.Close()
		})
	})
	return func() {
		cluster.local.Signal(slices.Index(cluster.seeds, doomed.Addr), os.Kill)
		s.timed(func() {
			for _, shard := range doomed.Shards {
				s.check(s.holder(s.actor, rowlock.Table(shard), rowlock.Shared, 0).Release(s.ctx))
			}
		})
	}
}

// settlementStaysExact has 3M scattered keys stay exact, with 5,000 calls that wait for them. The unrelated calls are in the same table.
func (s *stepScene) settlementStaysExact() func() {
	rows, waiters := s.size(3_000_000), s.size(5000)
	s.unrelated = largeTable
	admin, err := api.NewClient(s.sys.Cluster.certs)
	if err == nil {
		_, err = admin.SetTable(s.ctx, s.sys.Cluster.seeds[0], api.TableChange{Table: largeTable.String(), Budget: &rows, ExactLimit: &rows})
	}
	s.check(err)
	return func() {
		t, calls := s.involved(), (rows+s.CallSize-1)/s.CallSize
		for i := range calls {
			keys := s.scattered(min(s.CallSize, rows-i*s.CallSize))
			grant, err := t.Lock(s.ctx, largeTable, rowlock.Exclusive, intKeys(keys)...)
			s.noteAbort(err)
			if err != nil {
				return
			} else if len(grant.Ranges) > 0 {
				s.check(errors.New("the settlement was coarsened"))
				return
			}
			s.await(waiters*(i+1)/calls-waiters*i/calls, func(j int) {
				waiter := s.other.Begin()
				_, _ = waiter.Lock(s.ctx, largeTable, rowlock.Exclusive, intKeys(append(s.scattered(7), keys[j%len(keys)]))...)
				s.noteAbort(waiter.Release(s.ctx))
			})
		}
		time.Sleep(s.Duration / 2)
		s.timed(func() { s.noteAbort(t.Release(s.ctx)) })
		time.Sleep(s.Duration / 2) // for the waiters to be granted, and the keys to be taken out of the index
	}
}

func (s *stepScene) refusalOfManyLongKeys() func() {
	keys, b := make([]rowlock.Key, max(s.size(300_000), s.Budget+1)), make([]byte, 1<<10)
	for i := range keys {
		copy(b, fmt.Sprint(i, "/"))
		keys[i] = rowlock.Bytes(b)
	}
	return func() {
		s.timed(func() {
			if _, err := s.actor.Begin().Lock(s.ctx, rowlock.Sharded(0), rowlock.Shared, keys...); !errors.Is(err, rowlock.ErrLimit) {
				s.check(fmt.Errorf("%d shared keys were not refused for the limit: %v", len(keys), err))
			}
		})
	}
}

func (r *Result) largeStepFigures(fs *figures) {
	s := r.LargeStep
	fs.add("longest_wait_before_us", s.Before.Micros(1))
	fs.add("longest_wait_us", s.During.Micros(1))
	fs.add("wait_p99_before_us", s.Before.Micros(0.99))
	fs.add("wait_p99_us", s.During.Micros(0.99))
	fs.add("failed", float64(s.Before.Failed+s.During.Failed))
	fs.add("aborted", float64(s.Aborted))
	if s.Took > 0 {
		fs.add("large_request_us", float64(s.Took.Microseconds()))
	}
	if first, last, ok := span(r.Server); ok {
		fs.add("server_cpu_s", last.CPUSeconds-first.CPUSeconds)
		fs.add("server_rss_growth_mib", growth(first, last)/mib)
	}
}
