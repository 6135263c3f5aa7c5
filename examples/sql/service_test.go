package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
)

// shared is the service of the tests that kill nothing. They run one at a time.
var shared *service

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
	}
	dir, err := os.MkdirTemp("", "rowsql")
	if err == nil {
		defer os.RemoveAll(dir)
		shared, err = start(context.Background(), config{dir: dir, fronts: 3})
	}
	if err != nil {
		log.Fatal(err)
	}
	defer shared.stop()
	// So that no lock is lost if a busy machine holds a node up.
	if out, err := exec.Command(shared.path("rowlock"), "lease", "3s", "--addr", shared.seeds).CombinedOutput(); err != nil {
		log.Panicf("%v: %s", err, out)
	}
	m.Run()
}

// The manual has operators export ROWLOCK_CERTS, but the service's own cluster has no TLS.
func TestStartsInAnOperatorsShell(t *testing.T) {
	t.Setenv("ROWLOCK_CERTS", t.TempDir())
	s, err := start(t.Context(), config{dir: t.TempDir(), fronts: 1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.stop)
	s.connect(t, 0).want("select 1", "1")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// output runs a program, which must succeed.
func output(t testing.TB, name string, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), name, args...).CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) && os.Getenv("ROWLOCK_NO_SKIP") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
	return string(out)
}

func (s *service) command(t testing.TB, args ...string) string {
	return output(t, s.path("rowlock"), append(args, "--addr", s.seeds)...)
}

// A conn is a session at one front end.
type conn struct {
	testing.TB
	*sql.Conn
	service *service
}

func (s *service) connect(t testing.TB, front int) conn {
	db := must(sql.Open("mysql", fmt.Sprintf("root@tcp(127.0.0.1:%d)/test", s.ports[front%len(s.ports)])))
	c := conn{t, must(db.Conn(t.Context())), s}
	t.Cleanup(func() {
		c.ExecContext(context.Background(), "rollback")
		c.Close()
		db.Close()
	})
	return c
}

// rows returns those of a statement, with spaces between their values.
func (c conn) rows(statement string) (all []string, _ error) {
	rows, err := c.QueryContext(context.Background(), statement)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	values := make([]any, len(must(rows.Columns())))
	for rows.Next() {
		texts := make([]string, len(values))
		for i := range values {
			values[i] = &texts[i]
		}
		if err := rows.Scan(values...); err != nil {
			return nil, err
		}
		all = append(all, strings.Join(texts, " "))
	}
	return all, rows.Err()
}

// do runs statements, and returns the rows of the last, or E and the number of the first error.
func (c conn) do(script string) (result string) {
	for statement := range strings.SplitSeq(script, "; ") {
		rows, err := c.rows(statement)
		if err != nil {
			c.Logf("%.80s: %.400v", statement, err)
			if e, ok := errors.AsType[*mysql.MySQLError](err); ok {
				return fmt.Sprint("E", e.Number)
			}
			return err.Error()
		}
		result = strings.Join(rows, ",")
	}
	return result
}

func (c conn) want(script, want string) {
	c.Helper()
	if got := c.do(script); got != want {
		c.Fatalf("%.200s: got %.200q, want %q", script, got, want)
	}
}

// waits runs a script until rowlock shows that it waits for a lock. The function that it returns waits for its result.
func (c conn) waits(script string) (ends func(want string)) {
	c.Helper()
	label := fmt.Sprintf("connection %s\"", c.do("select connection_id()"))
	result := make(chan string, 1)
	go func() { result <- c.do(script) }()
	for !strings.Contains(c.service.command(c, "waits", "--json"), label) {
		select {
		case got := <-result:
			c.Fatalf("%s did not wait, and got %q", script, got)
		case <-time.After(10 * time.Millisecond):
		}
	}
	return func(want string) {
		c.Helper()
		if got := <-result; got != want {
			c.Fatalf("%s: got %q, want %q", script, got, want)
		}
	}
}

// setUp makes the table t anew, and returns sessions at three front ends.
func setUp(t testing.TB, script string) (a, b, c conn) {
	a, b, c = shared.connect(t, 0), shared.connect(t, 1), shared.connect(t, 2)
	a.want("drop table if exists t; "+script, "")
	return a, b, c
}

const threeRows = "create table t (id int primary key, v int, u varchar(768) collate utf8mb4_0900_ai_ci, unique key u(u)); " +
	"insert into t values (1,0,'a'),(2,0,'b'),(3,0,'c')"

// manyRows have the ids from 0, and are scattered through a unique index.
func manyRows(n int) string {
	var script strings.Builder
	script.WriteString("create table t (id int primary key, v int, u varchar(40), unique key u(u))")
	for id := range n {
		separator := ","
		if id%1000 == 0 {
			separator = "; insert into t values "
		}
		fmt.Fprintf(&script, "%s(%d,0,'%08x')", separator, id, uint32(id)*2654435761)
	}
	return script.String()
}
