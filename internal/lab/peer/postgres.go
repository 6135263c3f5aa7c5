package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/procfs"

	"rowlock"
	"rowlock/internal/keyspace"
	"rowlock/internal/lab/bench"
	"rowlock/internal/lab/workload"
)

// Postgres starts PostgreSQL, with a pooled connection for each caller and a lock table that fits the run.
// Nothing is written, so nothing waits for a disk.
func Postgres(ctx context.Context, c bench.Config) (*bench.System, error) {
	if err := supported(c); err != nil {
		return nil, err
	}
	return run(func(g *group) (*bench.System, error) {
		conns, locks := cmp.Or(c.Callers, 64), int64(0)
		for _, rows := range c.Rows {
			locks += rows
		}
		url, err := startPostgres(ctx, g,
			"--fsync=off", "--synchronous_commit=off", "--autovacuum=off", "--jit=off", "--track_activities=off", "--track_counts=off",
			"--update_process_title=off", "--plan_cache_mode=force_generic_plan",
			fmt.Sprint("--max_connections=", conns+16), fmt.Sprint("--max_locks_per_transaction=", 64+locks/int64(conns)))
		if err != nil {
			return nil, err
		}
		pool, err := pgxpool.New(context.WithoutCancel(ctx), fmt.Sprint(url, "&pool_max_conns=", conns))
		if err != nil {
			return nil, err
		}
		g.undos = append(g.undos, pool.Reset) // Close would wait for transactions left open
		return &bench.System{Name: "postgres",
			Connect: func(context.Context) (bench.Conn, error) { return postgres{pool}, nil },
			Usage:   func(context.Context, bool) bench.Usage { return bench.ProcessUsage(family(g.pids[0])...) }}, nil
	})
}

// ScratchPostgres starts an empty PostgreSQL with the given flags. stop ends it and removes its files.
func ScratchPostgres(ctx context.Context, flags ...string) (url string, stop func(), err error) {
	g := &group{}
	if url, err = startPostgres(ctx, g, flags...); err != nil {
		g.stop()
	}
	return url, g.stop, err
}

func startPostgres(ctx context.Context, g *group, flags ...string) (url string, err error) {
	addr, port, err := g.reserve()
	if err != nil {
		return "", err
	}
	server, err := initPostgres(ctx, g)
	if err != nil {
		return "", err
	}
	server.Args = slices.Concat(server.Args, []string{"-p", port, "--listen_addresses=127.0.0.1", "--unix_socket_directories="}, flags)
	url = fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable", addr)
	return url, g.start(ctx, server, func() error {
		conn, err := pgconn.Connect(ctx, url)
		if err != nil {
			return err
		}
		return conn.Close(ctx)
	})
}

// initPostgres makes a data folder, and returns the command that serves it.
func initPostgres(ctx context.Context, g *group) (*exec.Cmd, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // Debian keeps it off the PATH
	initdb, err := exec.LookPath(cmp.Or(append(found, "initdb")...))
	if err != nil {
		return nil, fmt.Errorf("PostgreSQL is %w: apt-get install postgresql", ErrNotInstalled)
	}
	dir, err := g.tempDir()
	var user *syscall.Credential
	if err == nil && os.Geteuid() == 0 { // it refuses to run as root
		const nobody = 65534
		user, err = &syscall.Credential{Uid: nobody, Gid: nobody}, os.Chown(dir, nobody, nobody)
	}
	if err != nil {
		return nil, err
	}
	create := exec.CommandContext(ctx, initdb, "-D", dir, "-U", "bench", "--auth=trust", "--no-sync", "--no-locale")
	serve := exec.Command(filepath.Join(filepath.Dir(initdb), "postgres"), "-D", dir)
	for _, cmd := range []*exec.Cmd{create, serve} {
		cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: user}
	}
	if out, err := create.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("initdb: %w: %s", err, out)
	}
	return serve, nil
}

// family returns a process and its children.
func family(parent int) []int {
	pids := []int{parent}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == parent {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

type postgres struct{ pool *pgxpool.Pool }

func (postgres) Close() error { return nil }

func (p postgres) Begin(o workload.Options) workload.Txn {
	if o.Class == workload.Settling {
		return &postgresTxn{pool: p.pool, queries: sessionLocks}
	}
	return &postgresTxn{pool: p.pool, queries: transactionLocks}
}

type queries struct{ exclusive, shared, release string }

// After each statement that took more than 15 transaction locks, PostgreSQL scans all that the session
// holds. That is quadratic for a settlement, which therefore takes session locks.
var (
	transactionLocks = &queries{
		"select count(pg_advisory_xact_lock(k)) from unnest($1::bigint[]) k",
		"select count(pg_advisory_xact_lock_shared(k)) from unnest($1::bigint[]) k",
		"commit"}
	sessionLocks = &queries{
		"select count(pg_advisory_lock(k)) from unnest($1::bigint[]) k",
		"select count(pg_advisory_lock_shared(k)) from unnest($1::bigint[]) k",
		"commit; select pg_advisory_unlock_all()"}
)

// A postgresTxn takes one round trip for each call and one to release, as rowlock's does.
type postgresTxn struct {
	unleased
	*queries
	pool *pgxpool.Pool
	conn *pgxpool.Conn
}

func (t *postgresTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (_ workload.Grant, err error) {
	var batch pgx.Batch
	if t.conn == nil {
		if t.conn, err = t.pool.Acquire(ctx); err != nil {
			return workload.Grant{}, err
		}
		batch.Queue("begin")
	}
	ids := make([]int64, len(keys))
	for i, k := range keys {
		n, _ := k.Int()
		ids[i] = int64(table)<<48 + n // no workload's keys are that far from zero
	}
	query := t.exclusive
	if mode == keyspace.Shared {
		query = t.shared
	}
	batch.Queue(query, ids)
	err = t.conn.SendBatch(ctx, &batch).Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == "40P01" {
		err = rowlock.ErrDeadlock
	}
	return workload.Grant{}, err
}

func (t *postgresTxn) Release(ctx context.Context) error {
	if t.conn == nil {
		return nil
	}
	defer t.conn.Release()
	_, err := t.conn.Exec(ctx, t.release)
	return err
}
