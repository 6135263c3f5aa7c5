package main

import (
	"strings"
	"testing"
)

func TestRecoverDoesNotFailForAPartThatAnotherHasJustFinished(t *testing.T) {
	t.Parallel()
	ctx, sc := t.Context(), defaults
	sc.Settled, sc.Busy = 3, 3
	s, err := openSite(ctx, sc, t.Output())
	defer s.close()
	check(t, err)
	overtaken := false
	servers, err := s.connect(ctx, watcher{before: func(sql string) {
		if strings.HasPrefix(sql, "rollback prepared") {
			_, err := s.servers[1].Exec(ctx, sql)
			overtaken = err == nil
		}
	}})
	check(t, err)
	for _, pool := range servers {
		defer pool.Close()
	}
	_, err = s.servers[1].Exec(ctx, "begin; prepare transaction 'ledger 0 transfer'")
	check(t, err)
	if committed, rolledBack, err := servers.Recover(ctx, 1, 0); err != nil || committed+rolledBack > 0 || !overtaken {
		t.Errorf("it committed %d and rolled back %d, with %v; it was overtaken: %t", committed, rolledBack, err, overtaken)
	}
}
