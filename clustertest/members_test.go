package clustertest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A member is a process that takes part in a shared transaction. It says how far it trusts that, as soon as it does.
type member struct {
	process *os.Process
	orders  io.Writer
	says    chan string
	trusts  atomic.Int64 // on the wall clock, which all the processes share
	gone    chan struct{}
}

func init() {
	if seeds := os.Getenv("ROWLOCK_MEMBER_OF"); seeds != "" {
		beMember(strings.Split(seeds, ","), os.Getenv("ROWLOCK_TOKEN"))
		os.Exit(0)
	}
}

func beMember(seeds []string, token string) {
	ctx, wire := context.Background(), new(cable)
	c, err := rowlock.Dial(ctx, seeds, wire.option())
	var txn *rowlock.Txn
	if err == nil && token == "" {
		txn, token, err = c.BeginShared(ctx)
	} else if err == nil {
		txn, err = c.Join(ctx, token)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(token)
	go func() {
		for said := (time.Time{}); ; time.Sleep(time.Millisecond) {
			until := time.Now()
			if txn.Err() != nil {
				continue
			} else if promised, err := txn.HeldUntil(); err == nil {
				until = promised
			}
			if until.Sub(said) > time.Millisecond {
				said = until
				fmt.Println("trusts", until.UnixNano())
			}
		}
	}()
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		switch verb, number, _ := strings.Cut(orders.Text(), " "); verb {
		case "lock":
			table, _ := strconv.Atoi(number)
			_, err := txn.Lock(ctx, rowlock.Table(table), x, rowlock.Int(1))
			fmt.Println(err)
		case "release":
			fmt.Println(txn.Release(ctx))
		case "validate":
			fmt.Println(txn.Validate(ctx))
		case "cut":
			wire.set(true)
			fmt.Println(nil)
		}
	}
}

func startMember(t *testing.T, cluster *local.Cluster, token string) (_ *member, itsToken string) {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), "ROWLOCK_MEMBER_OF="+strings.Join(cluster.Seeds(), ","), "ROWLOCK_TOKEN="+token), os.Stderr
	orders, _ := cmd.StdinPipe() // they fail only on a Cmd that has been used
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	m := &member{process: cmd.Process, orders: orders, says: make(chan string, 1), gone: make(chan struct{})}
	go func() {
		defer close(m.gone)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if until, isTrust := strings.CutPrefix(lines.Text(), "trusts "); isTrust {
				n, _ := strconv.ParseInt(until, 10, 64)
				m.trusts.Store(n)
			} else {
				m.says <- lines.Text()
			}
		}
	}()
	t.Cleanup(func() {
		m.end()
		_ = cmd.Wait() // it has been killed
	})
	return m, m.answer(t)
}

// end returns once all that the member has said has been read.
func (m *member) end() {
	_ = m.process.Kill() // it may be dead already
	<-m.gone
}

func (m *member) answer(t *testing.T) string {
	t.Helper()
	select {
	case said := <-m.says:
		return said
	case <-time.After(patience):
		t.Fatal("a member does not answer")
		return ""
	}
}

func (m *member) try(t *testing.T, order ...any) string {
	t.Helper()
	fmt.Fprintln(m.orders, order...)
	return m.answer(t)
}

func (m *member) do(t *testing.T, order ...any) {
	t.Helper()
	if said := m.try(t, order...); said != "<nil>" {
		t.Fatalf("%v: %s", order, said)
	}
}

// A crew has a creator and three workers, each with a lock in another shard.
type crew struct {
	*testing.T
	cluster *local.Cluster
	node    int // the transaction's
	creator *member
	workers []*member
	rival   *rowlock.Client
	tables  []rowlock.Table
}

func (s *crew) signal(m *member, sig syscall.Signal) { wantErr(s, m.process.Signal(sig), nil) }

// outlast shows that a worker's end frees nothing, and harms no other member.
func (s *crew) outlast() {
	time.Sleep(2 * time.Second)
	s.workers[1].do(s.T, "validate")
	for _, table := range s.tables {
		wantHeld(s, s.rival, table, 1)
	}
}

// Rule 17.6 for every member: whatever happens to whom, none trusts the transaction when a rival gets any of its locks.
func TestNoMemberTrustsARivalsLock(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(s *crew){
		"workers_stay":        func(s *crew) {},
		"worker_is_paused":    func(s *crew) { s.signal(s.workers[0], syscall.SIGSTOP) },
		"worker_is_cut_off":   func(s *crew) { s.workers[0].do(s.T, "cut") },
		"worker_is_killed":    func(s *crew) { s.signal(s.workers[0], syscall.SIGKILL) },
		"worker_is_long_dead": func(s *crew) { s.signal(s.workers[0], syscall.SIGKILL); s.outlast() },
		"creator_is_paused":   func(s *crew) { s.signal(s.creator, syscall.SIGSTOP) },
		"creator_is_cut_off":  func(s *crew) { s.creator.do(s.T, "cut") },
		"creator_is_killed":   func(s *crew) { s.signal(s.creator, syscall.SIGKILL) },
		"node_is_paused":      func(s *crew) { wantErr(s, s.cluster.Signal(s.node, syscall.SIGSTOP), nil) },
		"node_is_killed":      func(s *crew) { wantErr(s, s.cluster.Kill(s.node), nil) },
		"node_is_stopped":     func(s *crew) { wantErr(s, s.cluster.Signal(s.node, syscall.SIGTERM), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &crew{T: t, cluster: shared}
			if strings.HasPrefix(name, "node") {
				s.cluster = localtest.Start(t, local.Config{Nodes: 3})
			}
			var token string
			s.creator, token = startMember(t, s.cluster, "")
			s.node, s.rival = nodeOf(s.cluster, token), dial(t, s.cluster)
			for range 3 {
				w, _ := startMember(t, s.cluster, token)
				s.workers = append(s.workers, w)
			}
			members, granted := append(s.workers[:3:3], s.creator), make(chan time.Time, 4)
			for _, m := range members {
				table := newTable()
				m.do(t, "lock", uint64(table))
				s.tables = append(s.tables, table)
				go func() {
					_ = s.rival.Run(t.Context(), func(ctx context.Context, txn *rowlock.Txn) error { // the test times out
						_, err := txn.Lock(ctx, table, x, rowlock.Int(1))
						if err == nil {
							granted <- time.Now()
						}
						return err
					})
				}()
			}
			eventually(t, "all to trust", func() bool { return s.workers[0].trusts.Load() > time.Now().Add(100*time.Millisecond).UnixNano() })

			harm(s)
			if strings.HasPrefix(name, "worker") {
				s.creator.do(t, "release")
				members = s.workers // its own promises end with its Release
			}
			var first time.Time
			for i := range s.tables {
				select {
				case at := <-granted:
					if i == 0 || at.Before(first) {
						first = at
					}
				case <-time.After(patience):
					t.Fatal("a rival still waits")
				}
			}
			_ = s.cluster.Signal(s.node, syscall.SIGCONT) // late answers must bring no trust. The dead get no signal
			for _, m := range members {
				_ = m.process.Signal(syscall.SIGCONT)
			}
			if said := s.workers[1].try(t, "validate"); !strings.Contains(said, rowlock.ErrAborted.Error()) {
				t.Errorf("a worker's Validate returns %s", said)
			}
			time.Sleep(200 * time.Millisecond)
			for i, m := range members {
				if m.end(); m.trusts.Load() >= first.UnixNano() {
					t.Errorf("member %d trusted the locks for %v after a rival had one", i, time.Duration(m.trusts.Load()-first.UnixNano()))
				}
			}
		})
	}
}
