package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"rowlock/examples/ledger/books"
	"rowlock/lab/peer"
	"rowlock/lab/suite"
)

// booksBy returns books that reach each database by another URL than its own.
func booksBy(t *testing.T, settled, busy int64, reroute func(url string) string) books.Books {
	sc := defaults
	sc.Settled, sc.Busy = settled, busy
	s, err := openSite(t.Context(), sc, t.Output())
	t.Cleanup(s.close)
	check(t, err)
	l, hangUp, err := s.openLedger(t.Context(), 0, nil)
	check(t, err)
	t.Cleanup(hangUp)
	b := l.(books.Books)
	b.Servers = nil
	for _, url := range s.URLs {
		pool, err := pgxpool.New(t.Context(), reroute(url))
		check(t, err)
		t.Cleanup(pool.Close)
		b.Servers = append(b.Servers, pool)
	}
	return b
}

func TestALargeSettlementCommitsWhateverTheDefaultIsolation(t *testing.T) {
	t.Parallel()
	const settled = 16_000 // more than a batch on each server
	b := booksBy(t, settled, 3, func(url string) string { return url + "&default_transaction_isolation=serializable" })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, b.Settle(ctx, "night", settled, interest))
}

// Nobody calls Recover here, so a prepared part that gets none of PgBouncer's 20 connections stays for good.
func TestPaymentsEndWithMorePayersThanPgBouncerHasConnections(t *testing.T) {
	payThroughPgBouncer(t, "cache_describe")
}

func TestPaymentsInTheSimpleProtocolEndBehindPgBouncer(t *testing.T) {
	suite.KnownIssueByTiming(t)
	payThroughPgBouncer(t, "simple_protocol")
}

func payThroughPgBouncer(t *testing.T, mode string) {
	t.Parallel()
	const payers = 32
	b := booksBy(t, 3, payers*databases, func(url string) string {
		url, stop, err := peer.ScratchPgBouncer(t.Context(), url)
		check(t, err)
		t.Cleanup(stop)
		return fmt.Sprint(url, "&default_query_exec_mode=", mode, "&pool_max_conns=", payers)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var all errgroup.Group
	for payer := range int64(payers) {
		all.Go(func() (err error) {
			for i := 0; i < 10 && err == nil; i++ {
				err = b.Pay(ctx, fmt.Sprint(payer, i), payer*databases, 1, 1)
			}
			return err
		})
	}
	check(t, all.Wait())
}
