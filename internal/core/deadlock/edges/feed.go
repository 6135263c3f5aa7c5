package edges

import (
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/list"
	"rowlock/internal/net/wire"
)

// An audience says which searchers are told of an edge.
type audience uint8

const (
	first audience = iota
	all
	audiences
)

// spreadPace is the least time between two reports to a searcher that is not first. It sees nothing that is urgent.
const spreadPace = SpreadAfter / 10

// An edge is a place in a log, which lists the live edges for one audience in the order of their ids.
type edge struct {
	id       uint64 // 0 while it is in no log
	audience audience
	inLog    list.Link[edge]
	of       interface{ describe(*wire.Edge) }
}

// publish puts e at the end of a log. If it was in one, it has a new id, and the earlier has ended.
func (r *Reporter) publish(e *edge, to audience) {
	r.retract(e)
	e.id, e.audience = r.number(), to
	r.logs[to].Push(&e.inLog, e)
	for _, f := range r.feeds {
		if f.next[to] == nil {
			f.next[to] = e
		}
	}
}

func (r *Reporter) retract(e *edge) {
	if e.id == 0 {
		return
	}
	for _, f := range r.feeds {
		if f.next[e.audience] == e {
			f.next[e.audience] = e.inLog.Next()
		} else if f.hasSent(e) {
			f.gone = append(f.gone, e.id)
		}
	}
	e.inLog.Leave()
	e.id = 0
}

func (f *Feed) hasSent(e *edge) bool {
	return f.next[e.audience] == nil || e.id < f.next[e.audience].id
}

// A Feed is what one searcher has yet to be told of the shard.
type Feed struct {
	r     *Reporter
	ready func()
	hears audience // this one, and those above it

	next   [audiences]*edge // the oldest that it has not sent
	gone   []uint64
	called bool // ready has been called, and Next has not yet come to the end
	rested clock.Time
	checks map[uint64]*check
}

// Open returns a feed that begins with all that stands. Work calls ready when it has something to send,
// and not again until Next has said that there is no more.
func (r *Reporter) Open(ready func()) *Feed {
	f := &Feed{r: r, ready: ready, hears: all, rested: 1}
	for to := range audiences {
		f.next[to] = r.logs[to].First()
	}
	r.feeds = append(r.feeds, f)
	return f
}

// Close forgets f. Its pins expire by themselves.
func (f *Feed) Close() {
	f.r.feeds = slices.DeleteFunc(f.r.feeds, func(g *Feed) bool { return g == f })
}

// SetFirst says whether its searcher is the first. One that no longer is still hears of the end of the edges that it knows.
func (f *Feed) SetFirst(is bool) {
	if f.hears = all; is {
		f.hears, f.rested = first, 1
	}
}

func (f *Feed) behind() bool { return len(f.gone) > 0 || f.next[all] != nil || f.next[f.hears] != nil }

func (f *Feed) hasNews() bool { return !f.called && f.behind() }

func (f *Feed) announce(now clock.Time) {
	if !f.hasNews() || now < f.rested {
		return
	}
	if f.hears != first {
		f.rested = now.Add(spreadPace)
	}
	f.called = true
	f.ready()
}

// Next returns one slice of what has changed, or nil if nothing has, and whether there is more. Its caller fills in the shard and epoch.
func (f *Feed) Next() (_ *wire.Report, more bool) {
	if f.called = f.behind(); !f.called {
		return nil, false
	}
	n := min(len(f.gone), 8*f.r.cfg.Slice)
	report := &wire.Report{Gone: f.gone[:n:n]}
	if f.gone = f.gone[n:]; len(f.gone) == 0 { // no edge is sent until then, which is what bounds them
		f.gone = nil
		for to := f.hears; to < audiences; to++ {
			report.Edges = f.take(report.Edges, to)
		}
	}
	f.called = f.behind()
	return report, f.called
}

func (f *Feed) take(edges []*wire.Edge, to audience) []*wire.Edge {
	for n := 0; n < f.r.cfg.Slice && f.next[to] != nil; n++ {
		e := f.next[to]
		m := &wire.Edge{Id: e.id}
		e.of.describe(m)
		edges, f.next[to] = append(edges, m), e.inLog.Next()
	}
	return edges
}
