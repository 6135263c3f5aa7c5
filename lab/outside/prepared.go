//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rowlock"
)

// This file has the load, the model and the checks of rule 27. Each holder of a name is recorded as a transaction of its own.

func prepared() {
	workers(2, rivalOfTheDatabase)
	for i := range shared.names[me.Proc] {
		count := &shared.names[me.Proc][i]
		name := func(n int64) string { return fmt.Sprint("p", me.Proc, ".", i, ".", n) }
		inherit := sync.OnceFunc(func() { finishOff(name(count.Load())) }) // what a killed process has left
		workers(1, func(r *rand.Rand) { inherit(); twoPhase(r, name(count.Add(1))) })
	}
}

// attach returns no transaction if it fails. It is recorded before it is sent, since its process may not live to see the answer.
func attach(name string, client *rowlock.Client, patience int64) (*txn, Result) {
	t := &txn{Start: Start{Kind: "attached", Name: name, Attached: true, Lease: me.Lease}, began: now(), n: int(serial.Add(1))}
	if me.HTTP {
		t.Gateway = 1 + rand.N(len(gateways))
	}
	history.add(Event{T: t.began, Txn: t.n, Start: &t.Start})
	call := t.ask(Ask{Op: "attach", Patience: patience})
	var r Result
	if me.HTTP {
		t.b, r = gateways[t.Gateway-1].attach(name, patience)
	} else {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(patience))
		defer cancel()
		rt, err := client.Attach(ctx, name)
		if r = failure(err); err == nil {
			t.b, r.ID = &goTxn{t: rt}, rt.ID().String()
		}
	}
	t.ID = r.ID
	if t.answer(call, r); r.Err != "" {
		return nil, r
	}
	if open.Store(t, nil); me.HTTP {
		gateways[t.Gateway-1].open.Store(t, nil)
	}
	return t, r
}

// attach sends an empty revision, and then each that it is told, until it has the transaction.
func (g *gateway) attach(name string, patience int64) (*httpTxn, Result) {
	for end, revision := now()+patience, ""; ; {
		a, r := g.post(request{method: "Attach", body: object{"name": name, "leaseMs": me.Lease / ms, "revision": revision}}, max(1, end-now()))
		if r.Err != "" || a.ID != "" {
			r.ID = a.ID
			return &httpTxn{g: g, handle: a.Txn}, r
		}
		revision = a.Revision
	}
}

// finishOff attaches and releases until the name is unknown.
func finishOff(name string) {
	for end := now() + 90*sec; now() < end && !finish(name, clients[rand.N(2)]); {
		if sleep(50 * ms); !running() {
			end = min(end, now()+20*sec)
		}
	}
}

// finish releases a prepared transaction if it can, and reports whether the name was unknown.
func finish(name string, client *rowlock.Client) bool {
	t, r := attach(name, client, 4*sec)
	if t != nil {
		t.validate()
		t.end()
	}
	return r.Err == "notfound"
}

func twoPhase(r *rand.Rand, name string) {
	var t *txn
	s, z, leave := Start{Kind: "prepared", Name: name, Lease: me.Lease}, zone(), func() {}
	if me.HTTP || r.IntN(2) == 0 {
		t = begin(s, 0, nil)
	} else if c, err := dial(me.Seeds...); err == nil {
		t, leave = (&txn{Start: s, began: now()}).adopt(c.Begin()), sync.OnceFunc(func() { c.Close() })
		defer leave()
	}
	if t == nil {
		return
	}
	var asked []Req
	grow := func(t *txn) { // in a table with a small budget, that can coarsen
		q := Req{Table: pick(r, pulseTables+r.IntN(16), pulseTables+r.IntN(16), freeSharded, zoneTables+1), Mode: pick(r, X, X, NKU, S, INC)}
		for range 1 + r.IntN(6) {
			q.Keys = append(q.Keys, z+r.Int64N(40))
		}
		if asked = append(asked, q); !t.over.Load() {
			t.lock(pick(r, 5*sec, 5*sec, 5*sec, 1+r.Int64N(2*ms)), q.Table, q.Mode, q.Keys...)
		}
	}
	probe := func() {
		for _, q := range asked {
			if p := begin(Start{Kind: "probe"}, 1, nil); p != nil {
				p.do(Ask{Op: "avail", N: 4, Reqs: []Req{{Table: q.Table, Mode: X, Keys: q.Keys}}, Patience: sec})
				p.end()
			}
		}
	}
	defer finishOff(name)
	for range r.IntN(4) {
		grow(t)
	}
	if t.over.Load() || t.do(Ask{Op: "prepare", Patience: pick(r, 12*sec, 12*sec, 1+r.Int64N(2*ms))}).Err != "" && (r.IntN(2) == 0 || t.do(Ask{Op: "prepare", Patience: 12 * sec}).Err != "") {
		t.end()
		return
	}
	if t.over.Store(false); r.IntN(3) == 0 && t.lock(5*sec, ringTables, X, z+100) { // a cycle with a rival of a higher priority
		if o, table := begin(Start{Kind: "rival", Priority: 9}, 1, nil), ringTables+r.IntN(16); o != nil {
			held := o.lock(5*sec, table, X, z+101)
			working.Go(func() { o.lock(3*sec, ringTables, X, z+100); o.end() })
			_ = held && t.lock(8*sec, table, X, z+101)
		}
	}
	for n := r.IntN(4); n > 0 && running(); n-- {
		grow(t)
		if cheat(5) {
			t.b.do(t, 0, Ask{Op: "release"})
		}
		left := r.IntN(2) == 0
		if left { // its client goes away
			if open.Delete(t); me.HTTP {
				gateways[t.Gateway-1].open.Delete(t)
			}
			if leave(); me.Stream {
				gateways[t.Gateway-1].post(request{method: "Abandon", body: object{"txn": t.b.(*httpTxn).handle}}, sec)
			}
		}
		sleep(r.Int64N(pick(r, 10*ms, 500*ms, 3*sec)))
		probe()
		var race sync.WaitGroup
		heirs := make([]*txn, pick(r, 1, 1, 2))
		for i := range heirs {
			client, patience := clients[r.IntN(2)], pick(r, 12*sec, 12*sec, 12*sec, 12*sec, 1+r.Int64N(3*ms))
			race.Go(func() { heirs[i], _ = attach(name, client, patience) })
		}
		if !left {
			grow(t)
		}
		race.Wait()
		old := append(slices.DeleteFunc(slices.Clone(heirs), func(h *txn) bool { return h == nil }), t)
		if t = heirs[0]; len(heirs) > 1 || t == nil {
			for _, o := range old {
				o.validate()
			}
			t, _ = attach(name, clients[r.IntN(2)], 12*sec)
		}
		for _, o := range old {
			if o == t {
				continue
			} else if cheat(5) {
				o.vouch(now(), now()+ms, "a lie")
			}
			o.end() // which must free nothing
		}
		if probe(); t == nil {
			return
		}
	}
	t.validate()
	t.end()
	probe()
}

// got is when a holder of a name became that, at the latest.
func (t *Txn) got() int64 {
	if !t.Attached {
		return t.began
	} else if len(t.calls) == 0 || t.calls[0].Err != "" {
		return never
	}
	return t.calls[0].T1
}

// racedBy says whether another's Attach had begun by then.
func (t *Txn) racedBy(by int64) bool { return t.raced != 0 && t.raced <= by }

// modelPrepared hands each name's claims on from holder to holder, and judges the hand-overs.
func modelPrepared() {
	families := map[string][]*Txn{}
	for _, t := range txns {
		if t.Name != "" && len(t.calls) > 0 {
			families[t.Name] = append(families[t.Name], t)
		}
	}
	for _, all := range families {
		first, ready, letGo, gone, vouched := all[0], never, never, never, int64(0)
		evidence := []any{during{first.began, all[len(all)-1].ended}}
		for _, t := range all {
			evidence = append(evidence, t)
		}
		for _, t := range all {
			taken, raced, trust := never, int64(0), int64(0)
			for _, v := range t.vouches {
				if t.Attached || slices.ContainsFunc(t.claims, func(k *claim) bool { return k.from != 0 && k.from < v.at }) {
					trust = max(trust, v.until)
				}
			}
			if t.release != nil {
				trust = min(trust, t.release.T0)
			}
			for _, o := range all {
				if o == t || !o.Attached {
					continue
				} else if o.began > t.got() {
					taken = min(taken, o.got())
				} else if both := max(t.got(), o.got()); both < never && t.Attached && t.began < o.got() {
					verdict.judge(112, trust > both && slices.ContainsFunc(o.vouches, func(v vouch) bool { return v.until > both }), "two that raced both trusted the locks", evidence...)
				}
				// An Attach that failed may still be under way.
				if o.began < t.ended && (o.calls[0].T1 > t.began || o.calls[0].Err != "") && (raced == 0 || o.began < raced) {
					raced = o.began
				}
			}
			if vouched, t.raced = max(vouched, trust), raced; taken < never {
				verdict.judge(112, trust > taken, "the earlier client still trusted the locks, or its Release returned nil", evidence...)
			}
			if r := t.release; r != nil && r.T0 < taken {
				if letGo = min(letGo, r.T0); r.Err == "" {
					gone = min(gone, r.T1)
				}
			}
			for _, c := range t.calls {
				if c.Op == "prepare" && c.Err == "" {
					ready = c.T1
				} else if c.T0 > ready && c.waits() {
					verdict.judge(114, c.Err == "deadlock" || c.Err == "yield", "a prepared transaction lost to one that is not", evidence...)
				}
			}
		}
		// No fault excuses the loss of a prepared lock: only a database's word that it has recovered, if it has left this one out.
		safe, relocked := min(letGo, rec.End), false
		for _, c := range rec.Closures {
			if slices.Contains(c.Recovered, first.Name) {
				relocked = true
			} else if first.began < c.Reopen && !c.Failed {
				safe = min(safe, c.Reopen)
			}
		}
		for _, t := range all {
			if c := t.calls[0]; t.Attached && !first.Attached {
				verdict.judge(112, c.Err == "" && t.ID != first.ID && !relocked, "another id", evidence...)
				if c.T0 > gone {
					verdict.judge(104, c.Err == "", "attached after its Release", evidence...)
				} else if c.T0 > ready && c.T1 < safe && !mayBeGivenUp(first, c) {
					verdict.judge(110, c.Err == "notfound" || c.Err == "aborted" && !t.racedBy(c.T1), "Attach failed: "+c.Err, evidence...)
				}
			}
			for _, k := range t.claims {
				if k.from != 0 && ready < never && !k.undone {
					if k.held = max(k.held, min(letGo, vouched)); safe > ready {
						k.held = max(k.held, safe)
					}
				}
				k.gone, k.lingers, k.why = max(gone, k.asked), max(gone, k.asked), 45
			}
		}
	}
}

// mayBeGivenUp says whether a closure may have dropped a transaction's locks by the time of a call, and no recovery had yet put them back.
func mayBeGivenUp(first *Txn, c *Call) bool {
	return slices.ContainsFunc(rec.Closures, func(cl Closure) bool {
		back := slices.Contains(cl.Recovered, first.Name) && cl.Reopen < c.T0
		return !cl.Failed && first.began < cl.Reopen && cl.began() < c.T1 && !back
	})
}

// began is when the cluster can first have been closed: by Recover, or by the restore or forced recovery before it.
func (c Closure) began() int64 {
	t0 := c.Asked
	for _, f := range rec.Faults {
		if f.GivesUp && f.T0 < c.Reopen && c.Asked < f.T1 {
			t0 = min(t0, f.T0)
		}
	}
	return t0
}

// checkClosures wants a fault that can have taken both copies of a shard for good, for each time that Recover found the cluster closed or closed it.
func checkClosures() {
	for _, c := range rec.Closures {
		caused := slices.ContainsFunc(rec.Faults, func(f Fault) bool {
			return (f.All && !f.Spares || f.Shards != nil && !f.Standbys) && f.T0 < c.Reopen && c.Asked < f.T1
		})
		verdict.judge(158, !caused, "it was closed though nothing was lost", "at ", at(c.Asked), during{c.Asked, c.Reopen})
	}
}
