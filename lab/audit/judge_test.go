//go:build unix

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"rowlock"
)

// verdict judges a record that was written by hand. The client "long" has a long lease.
func verdict(t *testing.T, check string, events ...*event) string {
	var text []byte
	dir, calls := t.TempDir(), map[string]int{}
	for _, e := range append(events, &event{Op: "client", Client: "long", Lease: longLease}) {
		calls[e.Txn]++
		e.N = calls[e.Txn]
		line, _ := json.Marshal(e)
		text = append(text, line...)
	}
	if err := os.WriteFile(filepath.Join(dir, "record0.jsonl"), text, 0o644); err != nil {
		t.Fatal(err)
	}
	switch found := judge(dir).tally(check); {
	case found.checked == 0:
		return "unchecked"
	case found.broken > 0:
		return "broken"
	case found.excused > 0:
		return "excused"
	}
	return "held"
}

// member holds one key, and waits for the other from 10 ms on.
func member(txn string, key int, until time.Duration, err string) []*event {
	wait := &event{Op: "lock", Txn: txn, X: true, Keys: of(1 - key), From: 10 * ms, To: until * ms, Err: err}
	if err == "" {
		wait.Got, wait.Fences, wait.Waited, wait.Trusted = wait.Keys, []int64{2}, true, wait.To+900*ms
	}
	return []*event{{Op: "lock", Txn: txn, X: true, Keys: of(key), Got: of(key), Fences: []int64{1}, From: ms, To: 2 * ms, Trusted: 900 * ms}, wait}
}

func TestWhenACycleIsLate(t *testing.T) {
	fault := func(kind, client string, from, to time.Duration) []*event {
		return []*event{{Op: "fault", Note: cmp.Or(kind, "pause-client"), Client: client, From: from * ms, To: to * ms}}
	}
	outsider := func(key int, until time.Duration) []*event {
		return []*event{{Op: "lock", Txn: "b-9", Keys: of(key), From: 30 * ms, To: until * ms, Err: "timeout"}}
	}
	inside := func(told time.Duration, err string) []*event {
		return slices.Concat(member("a-1", 0, told, "deadlock"), member("a-2", 1, told, err))
	}
	across := func(client string, told time.Duration, err string, granted time.Duration) []*event {
		return slices.Concat(member(client+"-1", 0, told, err), member("b-1", 1, granted, ""))
	}
	for _, c := range []struct {
		want, name string
		events     [][]*event
	}{
		{"broken", "no fault", [][]*event{inside(2300, "deadlock")}},
		{"held", "inside a paused client", [][]*event{inside(2300, "deadlock"), fault("", "a", 13, 2350)}},
		{"broken", "another client is paused", [][]*event{inside(2300, "deadlock"), fault("", "b", 13, 2350)}},
		{"broken", "the pause is shorter than the lease", [][]*event{inside(2300, "deadlock"), fault("", "a", 13, 1400)}},
		{"broken", "told long after the pause", [][]*event{inside(2300, "deadlock"), fault("", "a", 13, 1600)}},
		{"broken", "the lease ends too late for the bound", [][]*event{inside(3000, "deadlock"), fault("", "a", 600, 3050)}},
		{"held", "an outsider is let go with the lease", [][]*event{inside(2300, "deadlock"), fault("", "a", 13, 2350), outsider(0, 1600)}},
		{"broken", "an outsider is stuck", [][]*event{inside(2300, "deadlock"), fault("", "a", 13, 2350), outsider(0, 2100)}},
		{"broken", "an outsider is stuck behind the survivor", [][]*event{inside(2300, "aborted"), fault("", "a", 13, 2350), outsider(1, 2100)}},
		{"held", "an outsider is stuck on another key", [][]*event{inside(2300, "deadlock"), fault("", "a", 13, 2350), outsider(5, 2100)}},
		{"held", "a live member is granted", [][]*event{across("a", 3000, "deadlock", 1600), fault("", "a", 13, 3050)}},
		{"broken", "a live member is stuck", [][]*event{across("a", 3000, "deadlock", 2100), fault("", "a", 13, 3050)}},
		{"broken", "and the paused one hears only of its abort", [][]*event{across("a", 3000, "aborted", 2100), fault("", "a", 13, 3050)}},

		{"excused", "a long lease is cut off", [][]*event{across("long", 3100, "deadlock", 3100), fault("long-cut", "long", 13, 3100)}},
		{"broken", "and it stands on afterwards", [][]*event{across("long", 5200, "deadlock", 5200), fault("long-cut", "long", 13, 3100)}},
		{"excused", "a long lease runs out", [][]*event{across("long", 23000, "deadlock", 5100), fault("long-cut", "long", 13, 23000)}},
		{"broken", "a long lease runs out late", [][]*event{across("long", 23000, "deadlock", 5600), fault("long-cut", "long", 13, 23000)}},
		{"broken", "a long lease never runs out", [][]*event{across("long", 23000, "deadlock", 23000), fault("long-cut", "long", 13, 23000)}},
		{"excused", "a long lease is paused", [][]*event{across("long", 3000, "deadlock", 3000), fault("pause-long-lease", "", 13, 3050)}},
		{"broken", "and it stands on after that", [][]*event{across("long", 5200, "deadlock", 5200), fault("pause-long-lease", "", 13, 3050)}},
		{"broken", "but is no member", [][]*event{across("a", 3000, "deadlock", 3000), fault("pause-long-lease", "", 13, 3050)}},
	} {
		if got := verdict(t, "cycle broken in 2 s", slices.Concat(c.events...)...); got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestWhenANodeMayBeCalledOverloaded(t *testing.T) {
	// From 15 to 25 s, shard 0 is flooded and slow, and shard 1 is flooded but keeps up. Shard 2 is only slow.
	flood := []*event{{Op: "fault", Note: "overload", From: ms, To: time.Minute}}
	for at := 15 * time.Second; at < 25*time.Second; at += 2 * ms {
		for shard, took := range []time.Duration{400 * ms, ms, 400 * ms} {
			if shard < 2 || at%time.Second == 0 {
				flood = append(flood, &event{Op: "lock", Txn: fmt.Sprint("f-", len(flood)), Table: firstPressed*shards + rowlock.Table(shard),
					Keys: 1, Got: 1, From: at, To: at + took})
			}
		}
	}
	for _, c := range []struct {
		want, says string
		shard      rowlock.Table
		at         time.Duration
	}{
		{"held", "is overloaded", 0, 20},
		{"broken", "does not answer", 0, 20},
		{"broken", "is overloaded", 0, 14},
		{"broken", "is overloaded", 0, 29},
		{"broken", "is overloaded", 1, 20},
		{"broken", "is overloaded", 2, 20},
	} {
		refusal := &event{Op: "lock", Txn: "a-1", Table: c.shard, Keys: 2, From: c.at * time.Second, To: c.at*time.Second + ms,
			Err: "unavailable", Note: fmt.Sprintf("the node at n%d:1 %s", c.shard, c.says)}
		if got := verdict(t, "unavailable for a reason", append(flood, refusal)...); got != c.want {
			t.Errorf("%q at %v: %s, want %s", refusal.Note, refusal.From, got, c.want)
		}
	}
	grant := func(shard rowlock.Table) *event {
		return &event{Op: "lock", Txn: "a-1", Table: shard, Keys: 4, Got: 4, Fences: []int64{1}, From: ms, To: 2 * ms}
	}
	for _, c := range []struct {
		want, name, op string
		keys           keys
		before         []*event
	}{
		{"held", "holds locks elsewhere", "lock", 2, []*event{grant(1)}},
		{"broken", "holds locks there", "lock", 2, []*event{grant(0)}},
		{"held", "has given them up", "lock", 2, []*event{grant(0), {Op: "rollback", Txn: "a-1", From: 3 * ms, To: 4 * ms}}},
		{"broken", "only validates", "validate", 0, []*event{grant(0)}},
	} {
		const says = "the node at n0:1 is overloaded"
		newcomer := &event{Op: "lock", Txn: "a-2", Keys: 2, From: 20 * time.Second, To: 20*time.Second + ms, Err: "unavailable", Note: says}
		refusal := *newcomer
		refusal.Txn, refusal.Op, refusal.Keys = "a-1", c.op, c.keys
		if got := verdict(t, "unavailable for a reason", slices.Concat(flood, c.before, []*event{newcomer, &refusal})...); got != c.want {
			t.Errorf("a transaction that %s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestWhenANodeIsTakenForDead(t *testing.T) {
	dial := func(addr string, from, to time.Duration, err string) *event {
		return &event{Op: "node", Note: addr, From: from * ms, To: to * ms, Err: err}
	}
	timeout := dial("a", 100, 600, "i/o timeout")
	for _, c := range []struct {
		want, name string
		dials      []*event
	}{
		{"excused", "another gets through meanwhile", []*event{timeout, dial("a", 300, 301, "")}},
		{"broken", "only before and after", []*event{timeout, dial("a", 99, 101, ""), dial("a", 300, 700, "")}},
		{"broken", "only to another node", []*event{timeout, dial("b", 300, 301, "")}},
		{"broken", "nobody does", []*event{timeout, dial("a", 50, 550, "i/o timeout")}},
		{"broken", "it was refused late", []*event{dial("a", 100, 600, "connection refused"), dial("a", 300, 301, "")}},
		{"broken", "it was refused", []*event{dial("a", 100, 400, "connection refused"), dial("a", 300, 301, "")}},
	} {
		if got := verdict(t, "no node dies unasked", c.dials...); got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestAShortCycleMustBeListedWhole(t *testing.T) {
	for unlisted, want := range []string{"held", "broken"} {
		victim := member("a-1", 0, 20, "deadlock")
		victim[1].Cycle, victim[1].Unlisted = [][2]string{{"a-1", "b-1"}, {"b-1", "a-1"}}, unlisted
		other := member("b-1", 1, 30, "")
		if unlisted > 0 { // B waits for a third, who waits for nobody
			victim[1].Cycle[1][1], other[1].Keys, other[1].Got = "c-1", of(2), of(2)
			third := *other[0]
			third.Txn, third.Keys, third.Got = "c-1", of(2), of(2)
			other = append(other, &third)
		}
		if got := verdict(t, "victim on a real cycle", append(victim, other...)...); got != want {
			t.Errorf("with %d unlisted: %s, want %s", unlisted, got, want)
		}
	}
}

func TestWhatALostLockMustBeTold(t *testing.T) {
	grant := func(txn string, at, trusted time.Duration) *event {
		return &event{Op: "lock", Txn: txn, X: true, Keys: of(0), Got: of(0), Fences: []int64{int64(at)}, From: ms, To: at * ms, Trusted: trusted * ms}
	}
	call := func(op string, from, to time.Duration, err string) *event {
		return &event{Op: op, Txn: "long-1", From: from * ms, To: to * ms, Err: err, Doubt: err == "unavailable"}
	}
	cut := func(d time.Duration) *event {
		return &event{Op: "fault", Note: "past-lease", Client: "long", From: 10 * ms, To: (d + 10) * ms, Silence: d * ms}
	}
	const release, doubt = "release tells of a loss", "doubt ends with the lease"
	for _, c := range []struct {
		want, check, name string
		events            []*event
	}{
		{"broken", release, "nil after a loss", []*event{grant("b-1", 5100, 6000), call("release", 5500, 7000, "")}},
		{"unchecked", release, "an error after a loss", []*event{grant("b-1", 5100, 6000), call("release", 5500, 7000, "aborted")}},
		{"held", release, "the lock goes while it releases", []*event{grant("b-1", 5100, 6000), call("release", 1000, 7000, "")}},
		{"held", release, "the rival's grant is an old one", []*event{grant("b-1", 5100, 0), call("release", 5500, 5501, "")}},
		{"broken", doubt, "in doubt past the lease", []*event{cut(7000), call("validate", 20, 6000, "unavailable")}},
		{"held", doubt, "aborted past the lease", []*event{cut(7000), call("validate", 20, 6000, "aborted")}},
		{"unchecked", doubt, "in doubt within the lease", []*event{cut(7000), call("validate", 20, 4000, "unavailable")}},
		{"unchecked", doubt, "the cut is shorter than the lease", []*event{cut(4000), call("validate", 20, 6000, "unavailable")}},
	} {
		if got := verdict(t, c.check, append([]*event{grant("long-1", 2, 900)}, c.events...)...); got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestWhenACallMayYield(t *testing.T) {
	const allowed, heldUp, stuck, blocked = "yield is allowed", "yield held someone up", "yield was stuck", "blocked for a reason"
	type cast struct{ idle, held, yield, waiter, later *event }
	earlier := func(n int) (attempts []*event) {
		for i := range n {
			attempts = append(attempts, &event{Op: "idle", Txn: fmt.Sprint("e-", i), From: 1, To: 2, Err: "yield", terms: terms{RetryOf: fmt.Sprint("e-", i+1)}})
		}
		return attempts
	}
	var large []*event
	for table := range rowlock.Table(16) {
		large = append(large, &event{Op: "lock", Txn: "b-1", Table: 100 + table, Keys: span(0, 63), Got: span(0, 63), From: ms, To: 2 * ms})
	}
	for _, c := range []struct {
		want, check, name string
		change            func(cast)
		more              []*event
	}{
		{"held", allowed, "for the third time", func(cast) {}, earlier(2)},
		{"broken", allowed, "for the fourth time", func(cast) {}, earlier(3)},
		{"held", allowed, "with 961 keys", func(cast) {}, large[1:]},
		{"broken", allowed, "with 1,025 keys", func(cast) {}, large},
		{"broken", allowed, "without the option", func(c cast) { c.yield.MayYield = false }, nil},
		{"broken", allowed, "with a raised priority", func(c cast) { c.yield.Priority = 1 }, nil},
		{"held", heldUp, "someone waits", func(cast) {}, nil},
		{"broken", heldUp, "for another key", func(c cast) { c.waiter.Keys = of(2) }, nil},
		{"broken", heldUp, "too late", func(c cast) { c.waiter.From = 300 * ms }, nil},
		{"held", stuck, "behind an idle holder", func(cast) {}, nil},
		{"broken", stuck, "behind a young one", func(c cast) { c.yield.To = 50 * ms }, nil},
		{"broken", stuck, "behind nobody", func(c cast) { c.idle.Keys = of(9) }, nil},
		{"held", stuck, "at a silent shard", func(c cast) { c.yield.Obstacle = "" }, nil},
		{"broken", stuck, "that had no time to answer", func(c cast) { c.yield.Obstacle, c.yield.To = "", 50*ms }, nil},
		{"broken", blocked, "it leaves something", func(cast) {}, nil},
		{"held", blocked, "at a silent shard it may", func(c cast) { c.yield.Obstacle = "" }, nil},
	} {
		all := cast{
			idle:   &event{Op: "lock", Txn: "a-1", X: true, Keys: of(1), Got: of(1), From: ms, To: 2 * ms},
			held:   &event{Op: "lock", Txn: "b-1", Table: 1, X: true, Keys: of(1), Got: of(1), From: 3 * ms, To: 4 * ms, terms: terms{RetryOf: "e-0"}},
			yield:  &event{Op: "lock", Txn: "b-1", X: true, Keys: of(1, 2), From: 5 * ms, To: 200 * ms, Err: "yield", Obstacle: "a-1", HeldUp: "c-1", terms: terms{MayYield: true}},
			waiter: &event{Op: "lock", Txn: "c-1", Table: 1, X: true, Keys: of(1), From: 6 * ms},
			later:  &event{Op: "try", Txn: "d-1", X: true, Keys: of(2), From: 210 * ms, To: 211 * ms, Err: "conflict"},
		}
		c.change(all)
		if got := verdict(t, c.check, slices.Concat(c.more, []*event{all.idle, all.held, all.yield, all.waiter, all.later})...); got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}

func TestWhenAFirstCallMayWaitWithItsKeysFree(t *testing.T) {
	crowd := func(n int, table rowlock.Table, waiting bool) (all []*event) {
		for i := range n {
			txn := fmt.Sprint("c-", i)
			if all = append(all, &event{Op: "lock", Txn: txn, Table: table, Keys: of(1), Got: of(1), From: ms, To: 2 * ms}); waiting {
				all = append(all, &event{Op: "lock", Txn: txn, Table: 9, Keys: of(1), From: 3 * ms})
			}
			all = append(all, &event{Op: "release", Txn: txn, From: 30 * ms, To: 31 * ms})
		}
		return all
	}
	for _, c := range []struct {
		want, name string
		at         time.Duration
		before     []*event
	}{
		{"excused", "in a burst", 10, crowd(16, 0, false)},
		{"excused", "in a jam", 10, crowd(8, 0, true)},
		{"broken", "beside holders that run", 10, crowd(8, 0, false)},
		{"broken", "beside too few", 10, crowd(7, 0, true)},
		{"broken", "beside another table's burst", 10, crowd(16, 1, false)},
		{"broken", "long after a burst", 2000, crowd(16, 0, false)},
		{"broken", "as a holder", 10, append(crowd(16, 0, false), &event{Op: "lock", Txn: "a-1", Table: 1, Keys: of(1), Got: of(1), From: ms, To: 2 * ms})},
	} {
		call := &event{Op: "lock", Txn: "a-1", Keys: of(5), Got: of(5), Waited: true, From: c.at * ms, To: (c.at + 5) * ms}
		if got := verdict(t, "blocked for a reason", append(c.before, call)...); got != c.want {
			t.Errorf("%s: %s, want %s", c.name, got, c.want)
		}
	}
}
