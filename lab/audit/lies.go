//go:build unix

package main

import "time"

// lies are ways to make the lock manager seem wrong, between the client library and the record,
// each with the checks that must then fail.
var lies = map[string][]string{
	"shared-for-exclusive": {"exclusion", "scene upgrade", "scene lease"},
	"extra-key":            {"blocked for a reason", "range is the smallest cover", "scene coarsening", "scene outside"},
	"late-release":         {"blocked for a reason"},
	"late-rollback":        {"scene savepoint"},
	"late-withdrawal":      {"scene withdrawal", "scene starvation"},
	"try-waits":            {"never waits", "scene skip locked", "scene release"},
	"no-priority":          {"scene victim"},
	"no-grace":             {"scene grace", "scene kill"},
	"stale-fence":          {"fences rise"},
	"many-entries":         {"bound"},
	"false-victim":         {"victim on a real cycle"},
	"slow-victim":          {"cycle broken in 2 s"},
	"false-errors":         {"no abort without a cause", "abort is final", "limit for a reason", "unavailable for a reason", "errors are of a known kind"},
	"no-grants":            {"failover in 6 s"},
	"no-fault":             {"no node dies unasked"},
	"long-trust":           {"exclusion"},
	"silent-release":       {"release tells of a loss"},
	"endless-doubt":        {"doubt ends with the lease"},
	"wrong-yields":         {"yield is allowed", "scene yielding"},
	"false-yield":          {"yield held someone up", "yield was stuck"},
	"no-restore":           {"fences rise"},
}

// distort changes what is asked.
func (t *txn) distort(op string, x bool, want keys, timeout time.Duration) (string, bool, keys, time.Duration) {
	switch {
	case t.lie == "shared-for-exclusive":
		x = false
	case t.lie == "extra-key" && op == "lock":
		want |= of(63)
	case t.lie == "late-withdrawal" && timeout < time.Second:
		timeout += time.Second
	case t.lie == "late-withdrawal" && timeout < long:
		time.Sleep(timeout)
	case t.lie == "try-waits" && (op == "try" || op == "available"):
		op, timeout = "lock", 50*time.Millisecond
	}
	return op, x, want, timeout
}

// embellish changes what is answered.
func (t *txn) embellish(e *event) {
	switch rare := e.From%64 == 0; {
	case t.lie == "stale-fence" && rare && e.Got != 0:
		e.Fences[0] -= 1000
	case t.lie == "many-entries" && e.Entries == budget:
		e.Entries += 3
	case t.lie == "false-victim" && e.Err == "timeout":
		e.Err, e.Cycle = "deadlock", [][2]string{{e.Txn, e.Txn}}
	case t.lie == "false-yield" && e.Err == "timeout":
		e.Err, e.HeldUp = "yield", e.Txn
	case t.lie == "slow-victim" && e.Err == "deadlock":
		time.Sleep(2500 * time.Millisecond)
		e.To += 2500 * time.Millisecond
	case t.lie == "slow-victim" && e.Waited:
		e.To += 2500 * time.Millisecond
		e.Trusted = e.To
	case t.lie == "slow-victim" && e.Op == "release":
		e.From += 2500 * time.Millisecond
	case t.lie == "false-errors" && rare && e.Got != 0:
		e.Err = []string{"aborted", "limit", "unavailable", "other"}[e.N%4]
	case t.lie == "silent-release" && e.Op == "release" && e.Err == "aborted":
		e.Err = ""
	case t.lie == "endless-doubt" && e.Err == "aborted":
		e.Err, e.Doubt = "unavailable", true
	case t.lie == "no-grants":
		e.Got = 0
	case t.lie == "no-grace" && (e.Err == "deadlock" || e.Op == "validate" && e.Err == "aborted"):
		t.release(long)
	}
}
