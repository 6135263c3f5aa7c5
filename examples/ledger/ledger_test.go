package main

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
)

func TestMain(m *testing.M) {
	runIfClerk()
	os.Exit(m.Run())
}

func audited(t *testing.T, s scenario) report {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	s.Settled = 30_000 // three times the budget
	r, err := run(ctx, s, t.Output())
	if errors.Is(err, peer.ErrNotInstalled) {
		localtest.Missing(t, err)
	} else if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheBooksBalanceThroughKillsAndPauses(t *testing.T) {
	if r := audited(t, scenario{Kills: 1, Pauses: 2}); r.wrong > 0 || r.fenced == 0 {
		t.Fatal(r)
	}
}

func TestWithoutLocksMoneyIsLost(t *testing.T) {
	if r := audited(t, scenario{Without: "locks"}); r.wrong == 0 {
		t.Fatal(r)
	}
}

func TestWithoutFencesAPauseLosesMoney(t *testing.T) {
	if r := audited(t, scenario{Pauses: 2, Without: "fences"}); r.wrong == 0 {
		t.Fatal(r)
	}
}
