package world

import (
	"fmt"
	"strings"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/owner"
	"rowlock/internal/net/wire"
)

func (w *World) showHosts(hosts Hosts) string {
	if hosts == Everyone {
		return "everyone"
	}
	var names []string
	add := func(p *Process) {
		if p.Host&hosts != 0 {
			names = append(names, p.Name)
		}
	}
	add(&w.etcd.Process)
	for _, n := range w.Nodes {
		add(&n.Process)
	}
	for _, c := range w.Clients {
		add(&c.Process)
	}
	return "{" + strings.Join(names, " ") + "}"
}

func (w *World) showTxn(id *wire.TxnID) string {
	for _, c := range w.Clients {
		if c.Holder.ID() == id.GetClient() {
			return fmt.Sprintf("%s.%d", c.Name, id.Seq)
		}
	}
	return "nobody"
}

// showKeys shows a long key by its first word.
func showKeys(packed []byte) (words []keyspace.Key) {
	keys, _ := keyspace.Unpack(nil, packed)
	for _, k := range keys {
		word, _ := k.Word()
		words = append(words, keyspace.Word(word))
	}
	return words
}

// A line is words, of which those that do not apply are left out.
type line []string

func (l *line) add(applies bool, format string, args ...any) {
	if applies {
		*l = append(*l, fmt.Sprintf(format, args...))
	}
}

func (w *World) showRequest(c *Client, r *wire.Request) string {
	l := line{r.Op.String()}
	l.add(r.Txn != 0, "%s.%d", c.Name, r.Txn)
	l.add(r.Epoch != 0, "shard %d@%d", r.Shard, r.Epoch)
	l.add(r.Id != 0, "id %d", r.Id)
	l.add(r.Op == wire.Op_LOCK, "call %d floor %d %s %s weight %d", r.Call, r.Floor, r.Manner, r.Shape, r.Weight)
	l.add(r.Op == wire.Op_UNDO, "calls %d to %d", r.Call, r.LastCall)
	l.add(r.Op == wire.Op_PROGRESS, "%s call %d", r.Progress, r.Call)
	l.add(len(r.Keys) > 0 || r.InTable, "table %s", keyspace.Table(r.Table))
	l.add(len(r.Keys) > 0, "%s %v", keyspace.Mode(r.Mode), showKeys(r.Keys))
	l.add(r.Frame > 0 || r.More, "frame %d more=%t", r.Frame, r.More)
	l.add(r.Holder, "holder")
	l.add(r.EmptyHanded, "empty-handed")
	l.add(r.ExactOnly, "exact only")
	l.add(r.Early, "early")
	l.add(r.Retreats > 0, "retreats %d", r.Retreats)
	l.add(r.Passes, "passes")
	l.add(r.OnlyWaits, "only waits")
	l.add(r.DeafNs > 0, "deaf for %v", time.Duration(r.DeafNs).Round(time.Millisecond))
	l.add(r.DistanceNs > 0, "from %v away", time.Duration(r.DistanceNs).Round(time.Millisecond))
	l.add(len(r.Txns) > 0, "%v", r.Txns)
	return strings.Join(l, " ")
}

func (w *World) showReply(c *Client, r *wire.Reply) string {
	l := line{r.Kind.String()}
	l.add(r.Txn != 0, "%s.%d", c.Name, r.Txn)
	l.add(r.Id != 0, "id %d", r.Id)
	l.add(r.Kind == wire.Kind_ANSWER, "%s weight %d", r.Status, r.Weight)
	l.add(r.Kind == wire.Kind_LEFT, "%d@%d", r.Shard, r.Epoch)
	l.add(r.Call != 0, "call %d", r.Call)
	l.add(len(r.Ranges) > 0, "ranges %v", showKeys(r.Ranges))
	l.add(len(r.Picked) > 0, "picked %v", r.Picked)
	l.add(len(r.Lost) > 0, "lost %v", r.Lost)
	l.add(r.Deep, "deep")
	l.add(r.Long, "long")
	l.add(r.Aside, "aside")
	l.add(r.Early, "early")
	if wait := r.Blocker.GetWait(); wait != nil {
		l.add(true, "%s>%s", w.showTxn(wait.Waiter), w.showTxn(wait.Holder))
	}
	for _, wait := range r.Cycle.GetWaits() {
		l.add(true, "%s>%s", w.showTxn(wait.Waiter), w.showTxn(wait.Holder))
	}
	for _, s := range r.Routes {
		l.add(true, "%d@%d=%s", s.Shard, s.Epoch, s.Addr)
		l.add(s.ServedHere, "(here)")
	}
	l.add(r.Text != "", "%q", r.Text)
	l.add(r.Trust != 0, "(trust %v)", time.Duration(r.Trust-int64(c.Clock())).Round(time.Millisecond))
	return strings.Join(l, " ")
}

func (w *World) showReport(r *wire.Report) string {
	l := line{fmt.Sprintf("shard %d@%d", r.Shard, r.Epoch)}
	l.add(r.Closed, "closed")
	l.add(len(r.Gone) > 0, "gone %v", r.Gone)
	for _, e := range r.Edges {
		l.add(true, "[%d %s %s wait %d claim %d ahead %d]", e.Id, e.Kind, w.showTxn(&wire.TxnID{Client: e.Client, Seq: e.Seq}), e.Wait, e.Claim, e.Ahead)
	}
	l.add(r.Finding != nil, "finding %d %v", r.Finding.GetId(), r.Finding.GetHops())
	return strings.Join(l, " ")
}

func (w *World) showOrder(o *wire.Order) string {
	l := line{fmt.Sprintf("%s %d shard %d@%d", o.Step, o.Id, o.Shard, o.Epoch)}
	for _, h := range o.Hops {
		l.add(true, "wait %d>%s", h.Wait, w.showTxn(&wire.TxnID{Client: h.Client, Seq: h.Seq}))
	}
	return strings.Join(l, " ")
}

func showRecord(r owner.Record) string {
	return fmt.Sprintf("%s@%d inherit=%t from %x, standby %q of %x silent=%t ended=%q, candidate %q, next %q, mark %x alone=%t log %x",
		r.Owner, r.Epoch, r.Inherit, r.From, r.Standby, r.Stream, r.Silent, r.Ended, r.Candidate, r.Next, r.Mark.Stream, r.Mark.Alone, r.Mark.Log)
}

func showBatch(b *wire.Changes, ack *wire.Ack) string {
	s := fmt.Sprintf("BATCH %d@%d stream %x at %d whole=%t last=%t", b.Shard, b.Epoch, b.Stream, b.Position, b.Whole, b.Last)
	if b.Probe {
		s = "PROBE of " + s
	}
	for _, e := range b.Entries {
		switch {
		case e.Head != nil:
			s += fmt.Sprintf(" [.%d mirrored=%t victim=%t]", e.Txn, e.Head.Mirrored, e.Head.Verdict != nil)
		case e.End:
			s += fmt.Sprintf(" [.%d ends]", e.Txn)
		default:
			s += fmt.Sprintf(" [.%d changes]", e.Txn)
		}
	}
	if ack == nil {
		return s + "; ignored"
	}
	return s + fmt.Sprintf("; has %d missed=%t %s", ack.Position, ack.Missed, ack.Discarded)
}
