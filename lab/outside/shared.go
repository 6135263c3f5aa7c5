//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rowlock"
)

// This file has the load and the model of rule 28. Each member of a shared transaction is recorded as a transaction of its own.

// goProcs is how many client processes use the Go client. They are the first.
const goProcs = 4

// An invitation is what a creator sends to the other processes. Process i locks the key Zone+i of Tables[i].
type invitation struct {
	Token  string
	Zone   int64
	Tables [goProcs]int
	Start  Start
}

func invitationFile(creator int) string {
	return filepath.Join(me.Dir, "data", fmt.Sprint("invitation", creator))
}

func sharing() {
	if me.HTTP {
		return
	}
	for creator := range goProcs {
		if creator == me.Proc {
			workers(1, create)
			continue
		}
		seen := ""
		workers(1, func(r *rand.Rand) {
			var in invitation
			text, _ := os.ReadFile(invitationFile(creator))
			if json.Unmarshal(text, &in) != nil || in.Token == seen {
				sleep(20 * ms)
				return
			}
			seen = in.Token
			victim := r.IntN(goProcs)
			working.Go(func() { rivalOfAMember(in, victim) })
			join(r, in, creator)
		})
	}
}

// create ends its transaction, or goes back to a savepoint, whether or not the workers have left.
func create(r *rand.Rand) {
	defer sleep(200 * ms)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	t := &txn{Start: Start{Kind: "creator", Shared: true, Lease: me.Lease, Durable: r.IntN(100) < me.Durable}, began: now()}
	opts := []rowlock.TxnOption{rowlock.WithLabel(t.Kind)}
	if t.Durable {
		opts = append(opts, rowlock.WithDurable())
	}
	rt, token, err := clients[teamClient].BeginShared(ctx, opts...)
	if err != nil {
		return
	}
	defer t.adopt(rt).end()
	in := invitation{Token: token, Zone: zone(), Start: t.Start}
	for i := range in.Tables {
		in.Tables[i] = pick(r, ringTables+r.IntN(16), ringTables+r.IntN(16), freeSharded)
	}
	if !t.lock(5*sec, in.Tables[me.Proc], X, in.Zone+int64(me.Proc)) {
		return
	}
	savepoint, file := t.savepoint(), invitationFile(me.Proc)
	if t.over.Load() {
		return
	}
	must(0, os.WriteFile(file+".new", must(json.Marshal(in)), 0o600))
	must(0, os.Rename(file+".new", file))
	if t.hold(150*ms + r.Int64N(pick(r, 300*ms, 2*sec))); t.validate() && r.IntN(3) == 0 {
		t.do(Ask{Op: "rollback", N: savepoint, Patience: 5 * sec})
		t.hold(100 * ms)
		t.validate()
	}
}

func join(r *rand.Rand, in invitation, creator int) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	t := &txn{Start: in.Start, began: now()}
	t.Kind, t.Lease = "worker", min(t.Lease, me.Lease)
	rt, err := clients[teamClient].Join(ctx, in.Token)
	if err != nil {
		return
	}
	defer t.adopt(rt).end()
	note(161, t.ID != in.Start.ID, "a worker of %s has the id %s", in.Start.ID, t.ID)
	if r.IntN(4) > 0 { // the others only rely on the locks of the rest
		t.lock(5*sec, in.Tables[me.Proc], X, in.Zone+int64(me.Proc))
	}
	if r.IntN(4) == 0 && !t.over.Load() { // the transaction has this key already
		t.do(Ask{Op: "try", Reqs: []Req{{Table: in.Tables[creator], Mode: X, Keys: []int64{in.Zone + int64(creator)}}}, Patience: 5 * sec})
	}
	for end := now() + r.Int64N(pick(r, 200*ms, 3*sec)); now() < end && running() && t.alive(); {
		sleep(10 * ms)
	}
	if t.over.Load() && r.IntN(2) == 0 { // a worker that left at once would hide locks that go before its trust has ended
		if sleep(300 * ms); cheat(2) {
			t.vouch(now(), now()+ms, "a lie")
		}
	}
	t.validate()
}

// rivalOfAMember waits for the key of one member, so that it gets the key at the instant that it is freed.
func rivalOfAMember(in invitation, member int) {
	sleep(80 * ms)
	t := begin(Start{Kind: "rival"}, 0, nil)
	if t.lock(10*sec, in.Tables[member], X, in.Zone+int64(member)) {
		t.validate()
	}
	t.end()
}

// members returns all who lock for t's transaction, with its creator first.
func (t *Txn) members() []*Txn {
	if t.team == nil {
		return []*Txn{t}
	}
	return t.team
}

func (t *Txn) callsOfAll() (calls []*Call) {
	for _, m := range t.members() {
		calls = append(calls, m.calls...)
	}
	return calls
}

func (t *Txn) claimsOfAll() (claims []*claim) {
	for _, m := range t.members() {
		claims = append(claims, m.claims...)
	}
	return claims
}

// modelShared lets each member vouch for the locks of all, and lets only the creator free them.
func modelShared() {
	teams, nodes := map[string][]*Txn{}, map[string]int{}
	for _, t := range txns {
		switch {
		case t.Kind == "creator":
			teams[t.ID] = slices.Insert(teams[t.ID], 0, t)
		case t.Shared:
			teams[t.ID] = append(teams[t.ID], t)
		case t.Gateway != 0 && !t.Attached:
			nodes[t.ID[:16]] = t.Gateway // the ids that one node gives out begin alike
		}
	}
	for id, team := range teams {
		creator := team[0]
		var rollback *Call
		if i := slices.IndexFunc(creator.calls, func(c *Call) bool { return c.Op == "rollback" }); i >= 0 {
			rollback = creator.calls[i]
		}
		for _, t := range team {
			t.team, t.home = team, nodes[id[:16]]
			for _, k := range t.claims {
				if t != creator {
					k.goWith(creator.claims[0], rollback)
				}
				if k.from == 0 {
					continue
				}
				k.held = 0
				for _, m := range team {
					k.held = max(k.held, m.vouchedFor(k, rollback))
				}
			}
		}
	}
}

// goWith ends a worker's claim when the creator's first one ends, or at the creator's rollback.
func (k *claim) goWith(first *claim, rollback *Call) {
	if k.lingers = max(first.lingers, k.asked); k.why != 8 || k.gone > k.lingers {
		k.gone, k.why = max(first.gone, k.asked), first.why
	}
	if rollback != nil && rollback.Err == "" && k.from != 0 && k.from < rollback.T0 && rollback.T1 < k.gone {
		k.gone, k.lingers, k.why = rollback.T1, rollback.T1, 34
	}
}

// vouchedFor is until when a member was told that a lock of its transaction was held.
func (t *Txn) vouchedFor(k *claim, rollback *Call) (until int64) {
	for _, v := range t.vouches {
		if v.at >= k.from && (v.via != "release" || t.Kind == "creator") {
			until = max(until, v.until)
		}
	}
	if t.release != nil {
		until = min(until, t.release.T0)
	}
	// Rule 28.3: a rollback waits out only the workers that have asked for locks since the savepoint.
	if rollback != nil && k.c.t.Kind == "worker" && k.c.t != t {
		hadAsked := t.Kind == "worker" && slices.ContainsFunc(t.claims, func(own *claim) bool { return own.from != 0 && own.from < rollback.T0 })
		if !hadAsked {
			until = min(until, rollback.T0)
		}
	}
	return until
}

// dismissedBy says whether a worker's creator had ended the transaction or gone back by then, or had itself been aborted.
// The creator's abort is judged on its own.
func (t *Txn) dismissedBy(end int64) bool {
	if t.Kind != "worker" {
		return false
	}
	creator := t.team[0]
	return creator.cause != nil || slices.ContainsFunc(creator.calls, func(c *Call) bool {
		return c.T0 < end && (c.Op == "release" || c.Op == "rollback" && len(t.claims) > 0 && t.claims[0].asked < c.T1)
	})
}

// livesAt says whether one of these nodes may be the one that keeps a transaction of the public API, or a shared one.
func (t *Txn) livesAt(nodes []int) bool {
	if t.Shared {
		return t.home == 0 && len(nodes) > 0 || slices.Contains(nodes, t.home-1)
	}
	return slices.Contains(nodes, t.Gateway-1)
}
