package world

import (
	"fmt"
	"strings"
	"time"

	"rowlock/internal/core/keyspace"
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
	l.add(r.Txn != 0, "%s.%d shard %d@%d", c.Name, r.Txn, r.Shard, r.Epoch)
	l.add(r.Id != 0, "id %d", r.Id)
	l.add(len(r.Keys) > 0, "table %s %s %v", keyspace.Table(r.Table), keyspace.Mode(r.Mode), showKeys(r.Keys))
	l.add(r.Level != 0, "level %d", r.Level)
	l.add(r.NoWait, "nowait")
	l.add(r.Part > 0 || r.More, "part %d more=%t", r.Part, r.More)
	l.add(r.Provisional, "provisional")
	l.add(r.Revocable && r.Op == wire.Op_WITHDRAW, "and revoke")
	l.add(r.Passive, "passive")
	l.add(r.InPlaceOf != 0, "in place of %d", r.InPlaceOf)
	l.add(len(r.Kept) > 0, "kept %v", r.Kept)
	w.showProbe(&l, r.Probe)
	return strings.Join(l, " ")
}

func (w *World) showReply(c *Client, r *wire.Reply) string {
	l := line{r.Kind.String()}
	l.add(r.Txn != 0, "%s.%d", c.Name, r.Txn)
	l.add(r.Id != 0, "id %d %s", r.Id, r.Status)
	l.add(len(r.Ranges) > 0, "ranges %v", showKeys(r.Ranges))
	l.add(len(r.Picked) > 0, "picked %v", r.Picked)
	l.add(r.Fresh, "fresh")
	l.add(r.Obstacle != nil, "stuck")
	l.add(r.Confined, "confined")
	l.add(r.Insists, "insists")
	for _, s := range r.Serving {
		l.add(true, "%d@%d", s.Shard, s.Epoch)
	}
	for _, s := range r.Routes {
		l.add(true, "%d@%d=%s", s.Shard, s.Epoch, s.Addr)
	}
	l.add(r.Text != "", "%q", r.Text)
	w.showProbe(&l, r.Probe)
	l.add(r.Txn == 0 && r.Echo != 0, "(trust %v)", time.Duration(r.Echo+r.QueuedNs+r.LeaseNs-int64(c.Clock())).Round(time.Millisecond))
	return strings.Join(l, " ")
}

func (w *World) showProbe(l *line, p *wire.Probe) {
	if p != nil {
		l.add(true, "origin %s/%d target %s length %d", w.showTxn(p.Origin), p.Round, w.showTxn(p.Target.GetId()), p.Length)
		l.add(p.Fresh, "fresh")
		l.add(p.Soft, "soft")
		l.add(p.Confirmation != nil, "confirming")
	}
}
