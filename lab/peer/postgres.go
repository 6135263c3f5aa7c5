package peer

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/procfs"
)

// startPool starts PostgreSQL as the benchmarks run it: it waits for no disk, and keeps no statistics.
func startPool(ctx context.Context, g *group, conns int, flags ...string) (*pgxpool.Pool, error) {
	url, err := startPostgres(ctx, g, append(flags,
		"--fsync=off", "--synchronous_commit=off", "--autovacuum=off", "--jit=off", "--track_activities=off", "--track_counts=off",
		"--update_process_title=off", fmt.Sprint("--max_connections=", conns+16))...)
	if err != nil {
		return nil, err
	}
	pool, err := pgxpool.New(context.WithoutCancel(ctx), fmt.Sprint(url, "&pool_max_conns=", conns))
	if err == nil {
		g.undos = append(g.undos, pool.Reset) // Close would wait for transactions left open
	}
	return pool, err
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
