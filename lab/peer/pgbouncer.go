package peer

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

// ScratchPgBouncer starts PgBouncer in transaction mode, in front of a scratch PostgreSQL. Its connections to that take turns,
// and are reset after each transaction. So a client that relies on its session fails every time, and not by chance.
func ScratchPgBouncer(ctx context.Context, postgresURL string) (url string, stop func(), err error) {
	g := &group{}
	if url, err = startPgBouncer(ctx, g, postgresURL); err != nil {
		g.stop()
		return "", nil, err
	}
	return url, g.stop, nil
}

func startPgBouncer(ctx context.Context, g *group, postgresURL string) (url string, err error) {
	found, _ := filepath.Glob("/usr/sbin/pgbouncer") // which is only on root's PATH
	program, err := exec.LookPath(cmp.Or(append(found, "pgbouncer")...))
	if err != nil {
		return "", fmt.Errorf("PgBouncer is %w: apt-get install pgbouncer", ErrNotInstalled)
	}
	server, err := pgconn.ParseConfig(postgresURL)
	if err != nil {
		return "", err
	}
	addr, port, err := g.reserve()
	if err != nil {
		return "", err
	}
	dir, user, err := g.unprivilegedDir()
	if err != nil {
		return "", err
	}
	config := fmt.Appendf(nil, `[databases]
%s = host=%s port=%d user=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_round_robin = 1
server_reset_query_always = 1
`, server.Database, server.Host, server.Port, server.User, port)
	if err := os.WriteFile(filepath.Join(dir, "pgbouncer.ini"), config, 0o644); err != nil {
		return "", err
	}
	cmd := exec.Command(program, "pgbouncer.ini")
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{Credential: user}
	return fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable", server.User, addr, server.Database), g.start(ctx, cmd, listening(addr))
}
