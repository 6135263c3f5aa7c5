//go:build unix

package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"rowlock"
)

// committers is how many of a client's workers call commitSlowly.
const committers = 8

// commitSlowly holds a key that other processes wait for, and releases it without asking whether it still has it.
// A fault finds most random transactions in a call, which tells them of their loss before Release has to.
func (c *client) commitSlowly(dice *rand.Rand) {
	t := c.begin()
	if t.ask("lock", rowlock.Table(3000+dice.IntN(shards)), true, of(1), long).Err == "" {
		time.Sleep(between(dice, 100*ms, c.lease+2*time.Second))
		t.finish(t.start("idle"), nil) // only for the record
	}
	t.release(long)
	time.Sleep(10 * ms)
}

// judgeReleases checks rule 18: if Release returned nil, nobody else held one of its locks before it was called.
func (j *court) judgeReleases(claims []*claim) {
	grants := slices.DeleteFunc(slices.Clone(claims), func(c *claim) bool { return c.Got == 0 })
	slices.SortFunc(grants, func(a, b *claim) int { return cmp.Compare(a.To, b.To) })
	for i, c := range grants {
		if c.vouched <= c.To {
			continue
		}
		rival := c
		for _, o := range grants[i+1:] {
			if o.To >= c.vouched {
				break
			}
			// A client that was paused can record a grant that it has long lost. One that it still trusted is proof.
			if o.held > o.To && o.conflicts(c) {
				rival = o
			}
		}
		calls := j.txns[c.Txn]
		j.check("release tells of a loss", rival == c, c.event, rival.event, calls[len(calls)-1])
	}
}

// judgeDoubt checks rule 17: a transaction with locks whose client is kept from every node for longer than its lease is
// aborted when that lease ends. It is not left in doubt, nor does it carry on.
func (j *court) judgeDoubt(calls []*event) {
	const onset = 300 * ms // for the fault to take hold
	first := slices.IndexFunc(calls, func(e *event) bool { return e.Got != 0 })
	if first < 0 || calls[first].Via != "" || slices.ContainsFunc(calls, func(e *event) bool { return e.Op == "rollback" }) {
		return
	}
	grant := calls[first]
	lease := j.leaseOf(grant.client())
	for _, f := range j.faults {
		if f.Client != grant.client() || f.Silence <= lease+onset || grant.To > f.From {
			continue
		}
		released := false
		for _, e := range calls {
			if released = released || e.Op == "release"; !released && e.To > f.From+lease+onset {
				j.excusable("doubt ends with the lease", !e.Doubt && e.Trusted < e.To, j.stalled(f.From, f.From+onset, onset), f, grant, e)
			}
		}
	}
}
