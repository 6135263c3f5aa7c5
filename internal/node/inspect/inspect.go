// Package inspect answers an operator's questions about the whole cluster, and ends transactions.
//
//	rowlock waits ──► any node ──► every owner: Report (report.go) ──► merged into chains (chains.go)
//
// # Rules
//
//  1. The node that is asked asks the others at once, and names those that gave no answer, or not a full one, or whose shards have moved.
//  2. Each looks at its own locks in short slices, with requests served in between. So an answer is of no single instant.
//  3. A node's report is of bounded size, however much the node holds.
//  4. Nothing here needs a quorum.
package inspect

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/node/api"
	"rowlock/internal/node/server"
)

// Config is what an Inspector needs from its node.
type Config struct {
	Self        record.Node
	Server      func() *server.Server         // nil until the node has joined
	Incarnation func() *placement.Incarnation // likewise
	Checkpoint  func() record.Checkpoint      // what is in its data folder
	WhyNoQuorum func(context.Context) string
	CheckWrites func(context.Context) error // of etcd
	Peers       api.Client
	Log         *slog.Logger
}

// An Inspector is safe for concurrent use.
type Inspector struct {
	config Config

	mu       sync.Mutex // held while an overview is made
	overview api.Overview
	madeAt   time.Time
}

// New returns an Inspector that does nothing until it is asked.
func New(config Config) *Inspector { return &Inspector{config: config} }

const (
	surveyTime     = 1500 * time.Millisecond  // after which a node reports what it has seen
	reportWithin   = surveyTime + time.Second // and has this long to answer
	askedAtOnce    = 256                      // all of a usual cluster, yet well within the limit on open files
	handshakesTake = 2 * time.Second          // with so many, on a small coordinator
)

// askAll calls ask for all nodes at once. It returns the answers, those who gave them, and the names of the rest.
func askAll[T any](ctx context.Context, log *slog.Logger, nodes []api.NodeStatus, within time.Duration, ask func(context.Context, string) (T, error)) (answers []T, from []api.NodeStatus, unanswered []string) {
	all, errs := make([]T, len(nodes)), make([]error, len(nodes))
	var wg sync.WaitGroup
	slots := make(chan struct{}, askedAtOnce)
	within = min(placement.Crowd(len(nodes)).Stretch(within), within+handshakesTake)
	for i, n := range nodes {
		slots <- struct{}{}
		wg.Go(func() {
			defer func() {
				if p := recover(); p != nil { // net/http recovers only on the request's own goroutine
					log.Error("panic in a question to another node", "to", n.Name, "panic", p, "stack", string(debug.Stack()))
					errs[i] = fmt.Errorf("panic: %v", p)
				}
				<-slots
			}()
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			all[i], errs[i] = ask(ctx, n.Addr)
		})
	}
	wg.Wait()
	unanswered = []string{}
	for i, n := range nodes {
		if errs[i] != nil {
			unanswered = append(unanswered, n.Name)
		} else {
			answers, from = append(answers, all[i]), append(from, n)
		}
	}
	return answers, from, unanswered
}

func (in *Inspector) reports(ctx context.Context, nodes []api.NodeStatus, parts api.Parts, q api.Query) ([]api.Report, []api.NodeStatus, api.Coverage) {
	reports, from, unanswered := askAll(ctx, in.config.Log, nodes, reportWithin, func(ctx context.Context, addr string) (api.Report, error) {
		return in.config.Peers.Report(ctx, addr, parts, q)
	})
	c := api.Coverage{Unanswered: unanswered, Unfinished: []string{}}
	for i, r := range reports {
		if r.Unfinished {
			c.Unfinished = append(c.Unfinished, from[i].Name)
		}
	}
	return reports, from, c
}

// lostHolders stands for the owner of a lost shard, among the nodes that have not answered.
const lostHolders = "the holders of the shards that have no owner"

// maxSurveys bounds how often the owners are asked for one answer, while shards keep moving.
const maxSurveys = 3

// surveyAgainAfter is about as long as a light shard takes to move.
const surveyAgainAfter = 20 * time.Millisecond

// askOwners returns the reports on q of the nodes that can hold something that scope selects. A shard that moves meanwhile
// may be in none of them, so then it asks again, or else names a node on its way.
func (in *Inspector) askOwners(ctx context.Context, scope api.Query, parts api.Parts, q api.Query) ([]api.Report, []api.NodeStatus, api.Coverage, error) {
	f, err := filterOf(scope)
	if err != nil {
		return nil, nil, api.Coverage{}, err
	}
	for survey, began := 1, time.Now(); ; survey++ {
		m, memberList, err := in.readCluster(ctx, membersQuorumWithin)
		if m == nil {
			return nil, nil, api.Coverage{}, err
		}
		matters := func(shard int) bool {
			return f.Table == nil || f.Table.IsSharded() || f.Table.Shard(len(m.Shards)) == shard
		}
		nodes := slices.DeleteFunc(in.listNodes(m, memberList), func(n api.NodeStatus) bool { return !slices.ContainsFunc(n.Shards, matters) })
		reports, from, coverage := in.reports(ctx, nodes, parts, q)
		if slices.ContainsFunc(m.Lost(), matters) {
			coverage.Unanswered = append(coverage.Unanswered, lostHolders)
		}
		if err == nil { // without a quorum this node hears of no move
			coverage.Moved = in.ownersOfMoved(ctx, m, matters)
		}
		for i, r := range reports {
			isOwn := func(shard int) bool { return matters(shard) && slices.Contains(from[i].Shards, shard) }
			isAnothers := func(shard int) bool { return matters(shard) && !isOwn(shard) }
			hasLeft := func(shard int) bool { return matters(shard) && !slices.Contains(r.Serves, shard) }
			mapIsStale := err != nil && slices.ContainsFunc(from[i].Shards, hasLeft)
			if mapIsStale || slices.ContainsFunc(r.Staged, isOwn) || slices.ContainsFunc(r.Shown, isAnothers) {
				coverage.Moved = union(coverage.Moved, []string{from[i].Name})
			}
		}
		if len(coverage.Moved) == 0 || survey == maxSurveys || time.Since(began) > surveyTime {
			return reports, from, coverage, nil
		}
		time.Sleep(surveyAgainAfter)
	}
}

// ownersOfMoved names the owners in old of the shards that matter, and have a later epoch now.
func (in *Inspector) ownersOfMoved(ctx context.Context, old *placement.Map, matters func(shard int) bool) (names []string) {
	m, _, _ := in.readCluster(ctx, membersQuorumWithin) // if etcd is slow, the node's own view will do
	for shard, s := range old.Shards {
		if m != nil && matters(shard) && s.Owner.ID != "" && m.Shards[shard].Epoch != s.Epoch {
			names = union(names, []string{s.Owner.Name})
		}
	}
	return names
}

func filterOf(q api.Query) (owner.Filter, error) {
	f := owner.Filter{Label: q.Label, Older: q.Older}
	if q.Table != "" {
		table, err := keyspace.ParseTable(q.Table)
		if err != nil {
			return f, api.Invalid(err)
		}
		f.Table = &table
	}
	if q.Key != "" {
		f.Key = new(keyspace.ParseKey(q.Key))
	}
	if len(q.Txns) > 0 {
		f.Txns = map[deadlock.TxnID]bool{}
	}
	for _, text := range q.Txns {
		id, err := deadlock.ParseTxnID(text)
		if err != nil {
			return f, api.Invalid(err)
		}
		f.Txns[id] = true
	}
	return f, nil
}

// A ranking keeps the first few of any number of items, in little space.
type ranking[T any] struct {
	most  int
	order func(a, b T) int
	items []T
	full  bool // items[most-1] is the one to beat
}

func (r *ranking[T]) wants(item T) bool { return !r.full || r.order(item, r.items[r.most-1]) < 0 }

func (r *ranking[T]) add(item T) {
	if !r.wants(item) {
		return
	}
	r.items = append(r.items, item)
	if len(r.items) == 2*r.most {
		r.items, r.full = r.list(), true
	}
}

func (r *ranking[T]) list() []T { return first(r.items, r.most, r.order) }

// first sorts items and returns at most n. It never returns nil, which JSON would show as null.
func first[T any](items []T, n int, order func(a, b T) int) []T {
	if items == nil {
		return []T{}
	}
	slices.SortStableFunc(items, order)
	return items[:min(len(items), n)]
}

// union returns the names that are in either list, once each.
func union(a, b []string) []string {
	all := append(append([]string{}, a...), b...)
	slices.Sort(all)
	return slices.Compact(all)
}

func convert[A, B any](from []A, f func(A) B) []B {
	to := make([]B, len(from))
	for i, a := range from {
		to[i] = f(a)
	}
	return to
}
