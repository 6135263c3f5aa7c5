package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// logLines takes each line in one write, as a handler makes it.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestTheLogSaysWhyAHoldingWasCoarsenedAndWhoWaits(t *testing.T) {
	lines := make(logLines, 4*loggedAtOnce)
	r := newRigOf(t, Config{Log: slog.New(slog.NewTextHandler(lines, nil))})
	r.server.SetLimits(func(table keyspace.Table) held.Limits {
		if table == 1 {
			return held.Limits{Budget: 100, Least: 2}
		}
		return held.Limits{Budget: 2}
	})
	coarsen := func(table rowlock.Table, label string) {
		_, err := r.client.Begin(rowlock.WithLabel(label)).Lock(t.Context(), table, rowlock.Exclusive, rowlock.Int(1), rowlock.Int(2), rowlock.Int(3))
		r.must(err)
	}
	await := func(text string) {
		for timeout := time.After(20 * time.Second); ; {
			select {
			case line := <-lines:
				if strings.Contains(line, text) {
					return
				}
			case <-timeout:
				t.Fatalf("the log lacks %q", text)
			}
		}
	}
	for table := range rowlock.Table(loggedAtOnce) { // they use up the lines for their own cause only
		coarsen(2+table, "routine")
		await("cause=budget budget=2 locked=3")
	}
	coarsen(1, "tonight")
	await("label=tonight table=1 cause=run budget=2 locked=3")

	for range 2 {
		go r.client.Begin().Lock(t.Context(), 1, rowlock.Shared, rowlock.Int(2))
	}
	for r.server.Stats().Waiters < 2 {
		time.Sleep(time.Millisecond)
	}
	r.server.LogGapWaits(t.Context())
	await("label=tonight table=1 calls=2")
}
