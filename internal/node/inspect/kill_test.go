package inspect_test

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

func TestKill(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 2, Shards: 2})
	for name, run := range map[string]func(*scene){
		"a live client": killLive, "a paused client": killPaused, "a client that will not let go": killDisobedient,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newScene(t, cluster))
		})
	}
}

// kill starts to kill a transaction, and returns a function that waits until its locks on so many nodes are gone.
func (s *scene) kill(id string, nodes int) (await func()) {
	var killed api.Killed
	outcome := make(chan error, 1)
	go func() {
		var err error
		killed, err = s.Kill(s.Context(), s.addr, api.Kill{Txn: id, Reason: "it is stuck"})
		outcome <- err
	}()
	return func() {
		s.Helper()
		s.must(<-outcome)
		if len(killed.Found) != nodes || len(killed.Remaining)+len(killed.Unanswered) > 0 {
			s.Errorf("got %+v", killed)
		}
		s.Logf("the locks were gone after %.0f ms", killed.TookMs)
	}
}

func killLive(s *scene) {
	victim, bystander := s.hold("victim", 0, 1), s.hold("bystander", 0, 2)
	s.must(<-s.ask(victim, 1, 1))
	granted := s.ask(s.client.Begin(), 0, 1)
	await := s.kill(victim.ID().String(), 2)
	s.must(<-granted)
	if err := victim.Err(); !errors.Is(err, rowlock.ErrAborted) || !strings.Contains(err.Error(), "it is stuck") {
		s.Errorf("another has its lock, and its Err is %v", err)
	}
	await()
	s.must(bystander.Validate(s.Context()))
	s.kill(victim.ID().String(), 0)()
}

// The owner dies once it has told the holder, which has a second to undo its work, and trusts its locks for a part of that.
func TestKillOutwaitsTheHoldersTrustInAnOwnerThatDies(t *testing.T) {
	t.Parallel()
	s := newScene(t, localtest.Start(t, local.Config{Nodes: 3, Shards: 3}))
	owner, err := s.Owner(s.Context(), s.addr, "0")
	s.must(err)
	doomed, victim := int(owner.Node[1]-'0'), s.hold("victim", 0, 1)
	var out strings.Builder
	kill := exec.CommandContext(t.Context(), localtest.Binary(t), "kill", victim.ID().String(), "--addr", s.cluster.Seeds()[(doomed+1)%3])
	kill.Stdout, kill.Stderr = &out, &out
	s.must(kill.Start())
	var trusted time.Time
	for ; !errors.Is(err, rowlock.ErrAborted); time.Sleep(time.Millisecond) {
		var until time.Time
		if until, err = victim.HeldUntil(); err == nil {
			trusted = until
		}
	}
	time.Sleep(20 * time.Millisecond) // for the owner's answer to the command
	s.must(s.cluster.Kill(doomed))
	err = kill.Wait()
	if left := time.Until(trusted); left > 0 || err != nil && !strings.Contains(out.String(), "no node knows") {
		t.Errorf("the holder's trust had %v left when the command ended with %v: %s", left, err, &out)
	}
}

// TestMain can also be a client in a process of its own, whose lease would last an hour.
func TestMain(m *testing.M) {
	addr := os.Getenv("HOLD_A_LOCK_AT")
	if addr == "" {
		os.Exit(m.Run())
	}
	ctx := context.Background()
	client, err := rowlock.Dial(ctx, []string{addr}, rowlock.WithLease(time.Hour))
	if err != nil {
		panic(err)
	}
	txn := client.Begin()
	if _, err := txn.Lock(ctx, 2, rowlock.Exclusive, rowlock.Int(1)); err != nil {
		panic(err)
	}
	fmt.Println(txn.ID())
	fmt.Scanln()
	fmt.Println(txn.Err())
	<-txn.Done()
	fmt.Println(txn.Err())
}

func killPaused(s *scene) {
	holder := exec.CommandContext(s.Context(), os.Args[0])
	holder.Env, holder.Stderr = append(os.Environ(), "HOLD_A_LOCK_AT="+s.addr), os.Stderr
	in, _ := holder.StdinPipe()
	out, _ := holder.StdoutPipe()
	s.must(holder.Start())
	s.Cleanup(func() { holder.Wait() })
	lines := bufio.NewScanner(out)
	line := func() string {
		lines.Scan()
		return lines.Text()
	}
	id := line()
	s.must(holder.Process.Signal(syscall.SIGSTOP))

	granted := s.ask(s.client.Begin(), 2, 1)
	await := s.kill(id, 1)
	s.must(<-granted)
	fmt.Fprintln(in)
	s.must(holder.Process.Signal(syscall.SIGCONT))
	if first, then := line(), line(); !strings.HasPrefix(first, "rowlock:") || !strings.Contains(then, "aborted") {
		s.Errorf("another has its lock, and on waking its Err is %q, and then %q", first, then)
	}
	await()
}

// A squatter takes a lock and then only renews it, on a new connection whenever it loses one.
type squatter struct {
	token      []byte
	generation uint64
	holds      chan struct{}
	told       atomic.Bool
	trusted    atomic.Int64 // the end of the last lease that it was given
}

func killDisobedient(s *scene) {
	owner, err := s.Owner(s.Context(), s.addr, "4")
	s.must(err)
	addr := s.cluster.Seeds()[owner.Node[1]-'0']
	q := &squatter{token: make([]byte, wire.TokenLen), holds: make(chan struct{})}
	rand.Read(q.token)
	go func() {
		q.squat(s.Context(), addr, &owner)
		for ; s.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			q.squat(s.Context(), addr, nil)
		}
	}()
	<-q.holds

	granted := s.ask(s.client.Begin(), 4, 1)
	before := make(chan clock.Time, 1)
	go func() {
		// Its trust is read while the lock is still its own: afterwards it may be given a lease again, on nothing.
		var trusted clock.Time
		for {
			last := clock.Time(q.trusted.Load())
			l, err := s.Locks(s.Context(), s.addr, api.Query{Table: "4"})
			if err != nil || len(l.Held) == 0 || l.Held[0].Txn.ID != (rowlock.TxnID{Client: wire.ClientID(q.token), Seq: 1}).String() {
				before <- trusted
				return
			}
			trusted = last
			time.Sleep(20 * time.Millisecond)
		}
	}()
	await := s.kill(rowlock.TxnID{Client: wire.ClientID(q.token), Seq: 1}.String(), 1)
	s.must(<-granted)
	if now, trusted := clock.Now(), <-before; !q.told.Load() || trusted == 0 || now < trusted {
		s.Errorf("another has its lock; told: %v; trusted for another %v", q.told.Load(), trusted.Sub(now))
	}
	await()
}

func TestTheIdleLimitEndsOnlyWhoIsIdleEverywhereAndInTheWay(t *testing.T) {
	t.Parallel()
	s := newScene(t, localtest.Start(t, local.Config{Shards: 2, Env: []string{"ROWLOCK_IDLE_LIMIT=1s"}}))
	alone := s.hold("idle, but in nobody's way", 0, 1)

	// These two make no call in table 0 either, where others wait for them.
	busy, waiting := s.hold("busy elsewhere", 0, 2), s.hold("waiting elsewhere", 0, 3)
	s.must(<-s.ask(busy, 1, 0))
	s.ask(waiting, 1, 0)
	s.ask(s.client.Begin(), 0, 2)
	s.ask(s.client.Begin(), 0, 3)

	// Two in a row, so that the others have had twice the limit.
	for key := range int64(2) {
		start := time.Now() // the owner counts from when it saw the call, which is before that returns
		idle := s.hold("idle", 2, key)
		for granted := s.ask(s.client.Begin(), 2, key); len(granted) == 0; time.Sleep(20 * time.Millisecond) {
			s.must(<-s.ask(busy, 1, 0))
			if time.Since(start) > 30*time.Second {
				t.Fatal("the idle transaction lives on")
			}
		}
		if err := idle.Err(); !errors.Is(err, rowlock.ErrAborted) || !strings.Contains(err.Error(), "idle limit") || time.Since(start) < time.Second {
			t.Errorf("another has its lock after %v, and its Err is %v", time.Since(start), err)
		}
	}
	for _, txn := range []*rowlock.Txn{alone, busy, waiting} {
		s.must(txn.Validate(t.Context()))
	}
}
