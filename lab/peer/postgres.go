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
	server, err := startPostgres(ctx, g, append(flags,
		"--fsync=off", "--synchronous_commit=off", "--autovacuum=off", "--jit=off", "--track_activities=off", "--track_counts=off",
		"--update_process_title=off", fmt.Sprint("--max_connections=", conns+16))...)
	if err != nil {
		return nil, err
	}
	pool, err := pgxpool.New(context.WithoutCancel(ctx), fmt.Sprint(server.URL, "&pool_max_conns=", conns))
	if err == nil {
		g.undos = append(g.undos, pool.Reset) // Close would wait for transactions left open
	}
	return pool, err
}

// ScratchPostgres starts an empty PostgreSQL with the given flags. stop ends it and removes its files.
func ScratchPostgres(ctx context.Context, flags ...string) (url string, stop func(), err error) {
	p, err := StartPostgres(ctx, flags...)
	return p.URL, p.Stop, err
}

// A Postgres is a scratch server that can be killed and paused. It is not safe for concurrent use.
type Postgres struct {
	URL     string
	group   *group
	command *exec.Cmd // never run: each start runs a copy
	running *os.Process
}

// StartPostgres starts an empty PostgreSQL with the given flags.
func StartPostgres(ctx context.Context, flags ...string) (*Postgres, error) {
	p, err := startPostgres(ctx, &group{}, flags...)
	if err != nil {
		p.group.stop()
		p.group = &group{}
	}
	return p, err
}

func startPostgres(ctx context.Context, g *group, flags ...string) (*Postgres, error) {
	p := &Postgres{group: g}
	addr, port, err := g.reserve()
	if err != nil {
		return p, err
	}
	if p.command, err = initPostgres(ctx, g); err != nil {
		return p, err
	}
	p.command.Args = slices.Concat(p.command.Args, []string{"-p", port, "--listen_addresses=127.0.0.1", "--unix_socket_directories="}, flags)
	p.URL = fmt.Sprintf("postgres://bench@%s/postgres?sslmode=disable", addr)
	return p, p.Start(ctx)
}

// Start runs the server again after Kill, and returns once it has recovered.
func (p *Postgres) Start(ctx context.Context) error {
	cmd := &exec.Cmd{Path: p.command.Path, Args: p.command.Args, Dir: p.command.Dir, SysProcAttr: p.command.SysProcAttr}
	err := p.group.start(ctx, cmd, func() error {
		conn, err := pgconn.Connect(ctx, p.URL)
		if err != nil {
			return err
		}
		return conn.Close(ctx)
	})
	p.running = cmd.Process
	return err
}

// Signal sends SIGSTOP, SIGCONT or SIGKILL to the server and to each of its processes.
func (p *Postgres) Signal(sig syscall.Signal) {
	if p.running.Signal(syscall.SIGSTOP) != nil { // so that it starts and reaps none meanwhile
		return
	}
	for _, pid := range slices.Backward(family(p.running.Pid)) {
		_ = syscall.Kill(pid, sig)
	}
}

// Kill crashes the server. What it had written survives even without fsync, since the machine has not crashed.
func (p *Postgres) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.group.ended
}

// Stop ends the server and removes its files.
func (p *Postgres) Stop() {
	if p.running != nil {
		p.Signal(syscall.SIGCONT)
	}
	p.group.stop()
}

// initPostgres makes a data folder, and returns the command that serves it.
func initPostgres(ctx context.Context, g *group) (*exec.Cmd, error) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // Debian keeps it off the PATH
	initdb, err := exec.LookPath(cmp.Or(append(found, "initdb")...))
	if err != nil {
		return nil, fmt.Errorf("PostgreSQL is %w: apt-get install postgresql", ErrNotInstalled)
	}
	dir, user, err := g.unprivilegedDir()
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

// unprivilegedDir returns a folder, and the user to run its server as. PostgreSQL and PgBouncer refuse to run as root.
func (g *group) unprivilegedDir() (dir string, user *syscall.Credential, err error) {
	if dir, err = g.tempDir(); err != nil || os.Geteuid() != 0 {
		return dir, nil, err
	}
	const nobody = 65534
	return dir, &syscall.Credential{Uid: nobody, Gid: nobody}, os.Chown(dir, nobody, nobody)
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
