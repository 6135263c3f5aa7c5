package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/examples/ledger/books"
	"rowlock/examples/ledger/twophase"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
)

const (
	databases  = 3
	firstTable = rowlock.Table(1)
	opening    = 1_000_000
	interest   = 1
)

// A site is the databases, with their accounts, and the lock nodes.
type site struct {
	access
	postgres []*peer.Postgres
	servers  twophase.Servers
	cluster  *local.Cluster // nil without rowlock
	dir      string
	out      io.Writer
	began    time.Time
}

// access is all that a process needs to know.
type access struct {
	scenario
	URLs, Seeds []string
}

func (s *site) say(format string, args ...any) {
	fmt.Fprintf(s.out, "%5.1fs  %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

// openSite returns a site that must be closed, even after an error.
func openSite(ctx context.Context, sc scenario, out io.Writer) (s *site, err error) {
	s = &site{access: access{scenario: sc, URLs: make([]string, databases)}, postgres: make([]*peer.Postgres, databases), out: out, began: time.Now()}
	var starting errgroup.Group
	for server := range databases {
		starting.Go(func() error { return s.startDatabase(ctx, server) })
	}
	if sc.Without != "rowlock" {
		starting.Go(func() error { return s.startCluster(ctx) })
	}
	if err = starting.Wait(); err == nil {
		s.say("%d PostgreSQL servers have %d accounts, and %d lock nodes serve", databases, sc.Settled+sc.Busy+1, len(s.Seeds))
		s.servers, err = s.connect(ctx, nil)
	}
	return s, err
}

func (s *site) startDatabase(ctx context.Context, server int) (err error) {
	flags := []string{
		"--fsync=off", // the servers are crashed, but the machine is not
		"--jit=off", "--max_connections=400", "--max_prepared_transactions=400",
		"--idle_in_transaction_session_timeout=10s", // a settlement that is paused keeps its rows no longer
	}
	if s.Without == "rowlock" {
		flags = append(flags, fmt.Sprint("--lock_timeout=", s.LockTimeout.Milliseconds()))
	}
	if s.postgres[server], err = peer.StartPostgres(ctx, flags...); err != nil {
		return err
	}
	s.URLs[server] = s.postgres[server].URL
	db, err := pgx.Connect(ctx, s.URLs[server])
	if err != nil {
		return err
	}
	defer db.Close(ctx)
	_, err = db.Exec(ctx, twophase.Schema+books.Schema+
		fmt.Sprintf("insert into accounts select id, %d from generate_series(%d, %d, %d) id; analyze accounts", opening, server, s.Settled+s.Busy, databases))
	if err == nil && s.Without != "rowlock" {
		err = books.Accounts.Install(ctx, db)
	}
	if err == nil && (s.Without == "fences" || s.Without == "locks") { // without locks there are no fences either
		_, err = db.Exec(ctx, "create or replace function rowlock_fence(stamped bigint, mine bigint, writing boolean) returns bigint return mine")
	}
	return err
}

func (s *site) startCluster(ctx context.Context) error {
	binary, err := localtest.Build()
	if err != nil {
		return err
	}
	if s.dir, err = os.MkdirTemp("", "rowlock-ledger-"); err != nil {
		return err
	}
	if s.cluster, err = local.Start(ctx, local.Config{Binary: binary, Dir: s.dir, Nodes: 3, Restart: true}); err == nil {
		s.Seeds = s.cluster.Seeds()
	}
	return err
}

// restartServers kills every lock node and every database, and returns once the databases and the coordinators are back.
func (s *site) restartServers(ctx context.Context, losesLogs bool) error {
	if s.cluster != nil {
		var err error
		for i := range s.cluster.Nodes() {
			if err = errors.Join(err, s.cluster.Signal(i, syscall.SIGSTOP)); losesLogs {
				err = errors.Join(err, os.RemoveAll(s.cluster.PreparedLog(i)))
			}
		}
		if err = errors.Join(err, s.cluster.KillAll()); err != nil { // each starts again by itself
			return err
		}
	}
	for _, server := range s.postgres {
		server.Kill()
	}
	for _, server := range s.postgres {
		if err := server.Start(ctx); err != nil {
			return err
		}
	}
	for _, pool := range s.servers {
		pool.Reset()
	}
	for s.cluster != nil && ctx.Err() == nil {
		if status, _ := (api.Client{}).Quorum(ctx, s.Seeds[0]); status.Quorum {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return ctx.Err()
}

func (s *site) close() {
	for _, pool := range s.servers {
		pool.Close()
	}
	for _, server := range s.postgres {
		server.Stop()
	}
	if s.cluster != nil {
		s.cluster.Stop()
	}
	os.RemoveAll(s.dir)
}

// connect makes a pool for each server, with a connection for every teller. watch may be nil.
func (a access) connect(ctx context.Context, watch pgx.QueryTracer) (servers twophase.Servers, err error) {
	for _, url := range a.URLs {
		config, err := pgxpool.ParseConfig(fmt.Sprint(url, "&pool_max_conns=", a.Tellers+a.Late+2))
		if err != nil {
			return nil, err
		}
		config.ConnConfig.Tracer = watch
		pool, err := pgxpool.NewWithConfig(ctx, config)
		if err != nil {
			return nil, err
		}
		servers = append(servers, pool)
	}
	return servers, nil
}

// openLedger returns the ledger of one process, and a function that closes it.
func (a access) openLedger(ctx context.Context, process int, watch pgx.QueryTracer) (ledger, func(), error) {
	servers, err := a.connect(ctx, watch)
	if err != nil {
		return nil, nil, err
	}
	hangUp := func() {
		for _, pool := range servers {
			pool.Close()
		}
	}
	if a.Without == "rowlock" {
		return native{servers}, hangUp, nil
	}
	b := books.Books{Servers: servers, FirstTable: firstTable, Recovered: printRecovered}
	if a.Without == "locks" {
		b.FirstTable += rowlock.Table(process * databases) // tables of its own, where its locks keep no other process out
	}
	b.Locks, err = rowlock.Dial(ctx, a.Seeds)
	return b, func() { b.Locks.Close(); hangUp() }, err
}

// A watcher sees the statements of a ledger, so that the harness can act at an exact moment with no hook in the pattern.
// A batch is seen as one statement. Either function may be nil.
type watcher struct {
	before func(sql string)
	after  func(err error)
}

func (w watcher) TraceQueryStart(ctx context.Context, _ *pgx.Conn, q pgx.TraceQueryStartData) context.Context {
	if w.before != nil {
		w.before(q.SQL)
	}
	return ctx
}

func (w watcher) TraceBatchStart(ctx context.Context, conn *pgx.Conn, b pgx.TraceBatchStartData) context.Context {
	var sql string
	for _, q := range b.Batch.QueuedQueries {
		sql += q.SQL + ";"
	}
	return w.TraceQueryStart(ctx, conn, pgx.TraceQueryStartData{SQL: sql})
}

func (w watcher) TraceBatchEnd(_ context.Context, _ *pgx.Conn, b pgx.TraceBatchEndData) {
	if w.after != nil {
		w.after(b.Err)
	}
}

func (watcher) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData)     {}
func (watcher) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData) {}
