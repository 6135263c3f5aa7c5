package main

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"rowlock/examples/ledger/books"
)

// A log is what the clerks have asked for and been told. It is kept outside the databases.
type log struct {
	mu        sync.Mutex
	transfers map[string]*transfer
	tally
}

type transfer struct {
	from, to, amount int64
	outcome          string // "moved", "refused", or nothing if its process was killed
	took             time.Duration
}

// A tally is what happened beside the transfers. It shows whether the faults reached what they were aimed at.
type tally struct {
	fenced                int // statements
	completed, rolledBack int // prepared parts, by recovery
	settlements           []time.Duration
}

// follow notes a clerk's lines until it ends, and passes on those that are not about money.
func (l *log) follow(lines *bufio.Scanner, events chan<- string) {
	for lines.Scan() {
		if !l.note(lines.Text()) {
			events <- lines.Text()
		}
	}
}

func (l *log) note(line string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	var name string
	var t transfer
	switch what, rest, _ := strings.Cut(line, " "); what {
	case "asked":
		fmt.Sscan(rest, &name, &t.from, &t.to, &t.amount)
		l.transfers[name] = &t
	case "moved", "refused":
		fmt.Sscan(rest, &name, &t.took)
		l.transfers[name].outcome, l.transfers[name].took = what, t.took
	case "settled":
		fmt.Sscan(rest, &t.took)
		l.settlements = append(l.settlements, t.took)
	case "fenced":
		l.fenced++
	case "recovered":
		var completed, rolledBack int
		fmt.Sscan(rest, &completed, &rolledBack)
		l.completed, l.rolledBack = l.completed+completed, l.rolledBack+rolledBack
	default:
		return false
	}
	return true
}

func (l *log) nights() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.settlements)
}

// A report compares every account with the log.
type report struct {
	tally
	moved, unknown int
	wrong          int             // accounts
	misplaced, net int64           // the sum of their errors, without and with signs
	times          []time.Duration // of the transfers between busy accounts, in ascending order
	lasted         time.Duration
}

func (r report) balanced() bool { return r.wrong == 0 }

func (h *harness) audit(ctx context.Context, lasted time.Duration) (report, error) {
	r := report{tally: h.log.tally, lasted: lasted}
	committed, err := h.finalDecisions(ctx, &r)
	if err != nil {
		return r, err
	}
	changes := map[int64]int64{}
	for name, t := range h.log.transfers {
		// The databases are believed only about a transfer whose process never learned the outcome.
		if t.outcome == "moved" || t.outcome == "" && committed[name] {
			changes[t.from] -= t.amount
			changes[t.to] += t.amount
		}
		if t.outcome == "" {
			r.unknown++
		} else if t.outcome == "moved" {
			r.moved++
			if t.to > h.Settled {
				r.times = append(r.times, t.took)
			}
		}
	}
	slices.Sort(r.times)
	paid := interest * int64(len(r.settlements))
	var id, balance, seen int64
	for _, db := range h.servers {
		rows, _ := db.Query(ctx, "select id, balance from accounts")
		tag, err := pgx.ForEachRow(rows, []any{&id, &balance}, func() error {
			want := opening + changes[id]
			if id == books.Treasury {
				want -= h.Settled * paid
			} else if id <= h.Settled {
				want += paid
			}
			if off := balance - want; off != 0 {
				r.wrong, r.misplaced, r.net = r.wrong+1, r.misplaced+max(off, -off), r.net+off
			}
			return nil
		})
		seen += tag.RowsAffected()
		if err != nil {
			return r, err
		}
	}
	if want := h.Settled + h.Busy + 1; seen != want {
		return r, fmt.Errorf("the databases have %d accounts, not %d", seen, want)
	}
	return r, nil
}

// finalDecisions recovers what the last processes left prepared, and returns the names of the work that has committed.
func (h *harness) finalDecisions(ctx context.Context, r *report) (map[string]bool, error) {
	committed := map[string]bool{}
	for server, db := range h.servers {
		completed, rolledBack, err := h.servers.Recover(ctx, server, 0)
		r.completed, r.rolledBack = r.completed+completed, r.rolledBack+rolledBack
		if err != nil {
			return nil, err
		}
		var name string
		rows, _ := db.Query(ctx, "select work from decisions where committed")
		if _, err := pgx.ForEachRow(rows, []any{&name}, func() error { committed[name] = true; return nil }); err != nil {
			return nil, err
		}
	}
	return committed, nil
}

func (r report) speed() string {
	if len(r.times) == 0 {
		return "no transfer between busy accounts has committed"
	}
	at := func(share float64) time.Duration {
		return r.times[int(share*float64(len(r.times)-1))].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("Between busy accounts: %.0f transfers a second, p50 %v, p99 %v, worst %v. Beside them: %d settlements, the quickest in %v",
		float64(len(r.times))/r.lasted.Seconds(), at(0.5), at(0.99), at(1), len(r.settlements), slices.Min(r.settlements).Round(time.Millisecond))
}

func (r report) String() string {
	done := fmt.Sprintf("%d transfers were acknowledged, and %d lost their process. Fences refused %d statements. Recovery committed %d prepared parts and rolled back %d",
		r.moved, r.unknown, r.fenced, r.completed, r.rolledBack)
	if r.balanced() {
		return done + ". THE BOOKS BALANCE, in every account"
	}
	return fmt.Sprintf("%s. MONEY IS LOST: %d accounts are off by %d in all, and the total by %+d", done, r.wrong, r.misplaced, r.net)
}
