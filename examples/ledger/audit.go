package main

import (
	"bufio"
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"

	"rowlock/examples/ledger/books"
)

// A log is what the clerks have acknowledged. It is kept outside the database.
type log struct {
	mu                sync.Mutex
	changes           map[int64]int64
	transfers, fenced int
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
	var from, to, amount int64
	if line == "fenced" {
		l.fenced++
	} else if _, err := fmt.Sscanf(line, "moved %d %d %d", &from, &to, &amount); err == nil {
		l.changes[from] -= amount
		l.changes[to] += amount
		l.transfers++
	} else {
		return false
	}
	return true
}

// A report compares every account with the log.
type report struct {
	transfers, fenced int
	wrong             int   // accounts
	misplaced, net    int64 // the sum of their errors, without and with signs
}

func (h *harness) audit(ctx context.Context, db *pgx.Conn) (report, error) {
	r := report{transfers: h.log.transfers, fenced: h.log.fenced}
	var id, balance int64
	rows, _ := db.Query(ctx, "select id, balance from accounts")
	_, err := pgx.ForEachRow(rows, []any{&id, &balance}, func() error {
		want := opening + h.log.changes[id]
		if id == books.Treasury {
			want -= h.Settled * interest
		} else if id <= h.Settled {
			want += interest
		}
		if off := balance - want; off != 0 {
			r.wrong, r.misplaced, r.net = r.wrong+1, r.misplaced+max(off, -off), r.net+off
		}
		return nil
	})
	return r, err
}

func (r report) String() string {
	done := fmt.Sprintf("%d transfers were acknowledged, and fences refused %d stale statements", r.transfers, r.fenced)
	if r.wrong == 0 {
		return done + ": THE BOOKS BALANCE, in every account"
	}
	return fmt.Sprintf("%s: MONEY IS LOST: %d accounts are off by %d in all, and the total by %+d", done, r.wrong, r.misplaced, r.net)
}
