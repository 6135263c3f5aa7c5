package inspect

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"rowlock/internal/node/api"
)

// Waits finds the calls that q selects, and follows them to the roots of their chains.
func (in *Inspector) Waits(ctx context.Context, q api.Query) (api.Waits, error) {
	if _, err := filterOf(q); err != nil {
		return api.Waits{}, err
	} else if q.Past > 0 {
		return in.pastWaits(ctx, q)
	}
	everywhere := api.Query{} // a chain can leave the table that it starts in
	reports, from, coverage, err := in.askOwners(ctx, everywhere, api.BlockersPart+api.YieldsPart, q)
	if err != nil {
		return api.Waits{}, err
	}
	filtered := q.Table != "" || q.Key != "" || len(q.Txns) > 0 || q.Label != "" || q.Older != 0
	return in.chains(ctx, reports, from, coverage, filtered, q.Limit), nil
}

// maxRounds bounds how often the nodes are asked what a chain's supposed root waits for.
const maxRounds = 8

// chains joins the reports of some nodes. If those leave out any wait, a transaction that seems to wait for nobody
// may be an innocent link, and an operator would kill it. So the nodes are asked again about just those.
func (in *Inspector) chains(ctx context.Context, reports []api.Report, nodes []api.NodeStatus, coverage api.Coverage, filtered bool, limit int) api.Waits {
	g, w := graph{}, api.Waits{Coverage: coverage}
	cut := g.add(reports, nodes) || filtered
	for _, r := range reports {
		w.TotalWaiting += r.TotalWaiting
		w.Outside, w.TotalOutside = append(w.Outside, r.Outside...), w.TotalOutside+r.TotalOutside
	}
	w.Outside, w.Yields = first(w.Outside, min(limit, shownWaits), longestWaitFirst), mergeYields(reports, limit)
	for round := 0; cut && round < maxRounds; round++ {
		var unsure []string
		for _, v := range g.roots() {
			if !v.checked && len(unsure) < shownBlockers/2 {
				v.checked, unsure = true, append(unsure, v.txn.ID)
			}
		}
		if len(unsure) == 0 {
			break
		}
		reports, nodes, coverage = in.reports(ctx, nodes, api.BlockersPart, api.Query{Txns: unsure})
		w.Unanswered, w.Unfinished = union(w.Unanswered, coverage.Unanswered), union(w.Unfinished, coverage.Unfinished)
		g.add(reports, nodes)
	}
	w.Links, w.MoreChains = g.list(limit, func(root *vertex) bool {
		return cut && !root.checked || len(w.Unanswered)+len(w.Unfinished)+len(w.Moved) > 0
	})
	return w
}

// A graph is the known part of the wait-for graph, by transaction.
type graph map[string]*vertex

type vertex struct {
	txn     api.Txn
	calls   map[string]int // that wait for it, by node
	yielded map[string]int // transactions that have yielded to it, likewise
	waits   []api.Wait     // those that are known, one for each waiter
	waiting bool
	checked bool // every node has been asked what it waits for
	behind  int
	counted bool
	listed  bool
}

func (g graph) vertex(t api.Txn) *vertex {
	if g[t.ID] == nil {
		g[t.ID] = &vertex{txn: t, calls: map[string]int{}, yielded: map[string]int{}}
	}
	v := g[t.ID]
	v.txn = combine(v.txn, t)
	return v
}

// add reports whether any node left waits out.
func (g graph) add(reports []api.Report, from []api.NodeStatus) (cut bool) {
	for i, r := range reports {
		cut = cut || r.Cut || r.Unfinished
		for _, o := range r.Obstacles {
			g.vertex(o.Txn).yielded[from[i].Name] = o.Yielded
		}
		for _, b := range r.Blockers {
			for _, w := range b.Waits {
				v := g.vertex(w.Blocker)
				v.calls[w.Node] = max(v.calls[w.Node], b.Calls)
				if !slices.ContainsFunc(v.waits, func(o api.Wait) bool { return o.Waiter.ID == w.Waiter.ID }) {
					v.waits = append(v.waits, w)
				}
				g.vertex(w.Waiter).waiting = true
			}
		}
	}
	return cut
}

func (v *vertex) direct() int { return max(total(v.calls), len(v.waits)) }

func total(byNode map[string]int) (sum int) {
	for _, n := range byNode {
		sum += n
	}
	return sum
}

// count sets v.behind. Where paths meet, the calls beyond are counted on the first path only.
func (g graph) count(v *vertex, seen map[*vertex]bool) int {
	if seen[v] {
		return 0
	}
	seen[v] = true
	behind := v.direct()
	for _, w := range v.waits {
		behind += g.count(g[w.Waiter.ID], seen)
	}
	v.behind, v.counted = max(v.behind, behind), true
	return behind
}

// roots lists those that wait for nobody, and one member of each cycle, the worst first. Those that have yielded
// only break ties: their number is a client's word, which must not send an operator after an innocent transaction.
func (g graph) roots() (roots []*vertex) {
	all := slices.SortedFunc(maps.Values(g), func(a, b *vertex) int { return cmp.Compare(a.txn.ID, b.txn.ID) })
	blockerOf := map[*vertex]*vertex{}
	for _, v := range all {
		v.counted, v.behind = false, 0
		for _, w := range v.waits {
			blockerOf[g[w.Waiter.ID]] = v
		}
	}
	take := func(v *vertex) {
		g.count(v, map[*vertex]bool{})
		roots = append(roots, v)
	}
	for _, v := range all {
		if !v.waiting {
			take(v)
		}
	}
	for _, v := range all {
		if !v.counted { // no root leads to it, so going up from it ends in a cycle
			for passed := map[*vertex]bool{}; !passed[v]; v = blockerOf[v] {
				passed[v] = true
			}
			take(v)
		}
	}
	return first(roots, len(roots), func(a, b *vertex) int {
		return cmp.Or(cmp.Compare(b.behind, a.behind), cmp.Compare(total(b.yielded), total(a.yielded)), cmp.Compare(b.txn.AgeMs, a.txn.AgeMs))
	})
}

// list returns at most limit links, and how many chains did not fit.
func (g graph) list(limit int, unsure func(root *vertex) bool) (links []api.ChainEntry, more int) {
	links = []api.ChainEntry{}
	roots := g.roots()
	for i, v := range roots {
		left := limit - len(links)
		if left == 0 || left == 1 && i > 0 {
			return links, len(roots) - i
		}
		// The worst chain must not crowd out the next ones.
		end := limit - min(shownWaits*(len(roots)-i-1), (left-1)/2)
		links = g.descend(links, api.ChainEntry{Cycle: v.waiting, Unsure: unsure(v)}, v, end)
	}
	return links, 0
}

func (g graph) descend(links []api.ChainEntry, link api.ChainEntry, v *vertex, end int) []api.ChainEntry {
	link.Txn, link.Behind, link.Yielded, link.Repeat = v.txn, v.behind, total(v.yielded), v.listed
	at := len(links)
	links = append(links, link)
	if v.listed {
		return links
	}
	v.listed = true
	slices.SortStableFunc(v.waits, func(a, b api.Wait) int {
		return cmp.Or(cmp.Compare(g[b.Waiter.ID].behind, g[a.Waiter.ID].behind), longestWaitFirst(a, b))
	})
	links[at].Omitted = v.direct()
	for i := 0; i < len(v.waits) && len(links) < end; i++ {
		links[at].Omitted--
		links = g.descend(links, api.ChainEntry{Depth: link.Depth + 1, Wait: &v.waits[i]}, g[v.waits[i].Waiter.ID], end)
	}
	return links
}
