package clustertest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rowlock"
	"rowlock/internal/node/api"
	"rowlock/lab/local/localtest"
	"rowlock/lab/peer"
	"rowlock/lab/suite"
)

// This file steps random schedules through a live PostgreSQL and through rowlock. After each step it lets both come to
// rest, and compares how every statement stands. The two may part only in a way that the contract names, which ends
// that schedule. What conflicts with what is asked of PostgreSQL, so the test has no table of modes of its own.

var schedules = flag.Int("schedules", 60, "how many schedules to step through PostgreSQL and rowlock")

const (
	sessionCount = 4
	rowCount     = sharedBudget // so nothing is coarsened, which PostgreSQL never does
	stepCount    = 40
)

var clauses = map[rowlock.Mode]string{
	rowlock.KeyShare: "for key share", rowlock.Shared: "for share", rowlock.NoKeyUpdate: "for no key update", rowlock.Exclusive: "for update",
}

// The differences that the contract names.
const (
	queueOrder     = "rule 4: a waiting call holds up later ones, and those of holders go first"
	cycleIsBroken  = "rules 12 and 14: a cycle is broken at once, and its victim is chosen by weight"
	cycleOfQueuing = "rule 13: a cycle that only a queue's order makes has no victim"
)

func TestSchedulesGoAsInPostgreSQL(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	l := newLockstep(t)
	for seed := range uint64(*schedules) {
		l.run(seed)
	}
	t.Logf("%v", l.seen)
	// Schedules that no longer reached these would pass for nothing.
	for _, what := range []string{"granted", "waiting", "granted after a wait", "conflict", "skipped", "rolled back", queueOrder, cycleIsBroken} {
		if l.seen[what] < *schedules/20 {
			t.Errorf("too few steps ended in %q", what)
		}
	}
}

type lockstep struct {
	*testing.T
	client    *rowlock.Client
	observer  *pgx.Conn
	sessions  []*session
	conflicts map[[2]rowlock.Mode]bool
	seen      map[string]int

	table rowlock.Table
	trace []string
}

// A session is one transaction in each system, and what both have granted it.
type session struct {
	name       string
	conn       *pgx.Conn
	txn        *rowlock.Txn
	held       []statement
	savepoints []savepoint
	out        *pending // the statement that is not yet known to have ended
}

type savepoint struct {
	rowlock.Savepoint
	held int
}

type statement struct {
	mode   rowlock.Mode
	rows   []int64 // ascending
	noWait bool
	limit  int // unless 0, it skips locked rows
}

func (s statement) String() string {
	rows := strings.ReplaceAll(strings.Trim(fmt.Sprint(s.rows), "[]"), " ", ", ")
	text := fmt.Sprintf("select id from accounts where id in (%s) order by id %s", rows, clauses[s.mode])
	if s.limit > 0 {
		return fmt.Sprint(text, " skip locked limit ", s.limit)
	} else if s.noWait {
		return text + " nowait"
	}
	return text
}

type pending struct {
	statement
	waited            bool
	postgres, rowlock *outcome
}

// An outcome is how a statement stands in one system.
type outcome struct {
	done chan struct{}
	rows []int64
	err  error
}

func background(run func() ([]int64, error)) *outcome {
	o := &outcome{done: make(chan struct{})}
	go func() {
		defer close(o.done)
		o.rows, o.err = run()
	}()
	return o
}

func (o *outcome) ended() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// A standing is an outcome as it was at one instant, in words that both systems share.
type standing struct {
	state string
	rows  []int64
}

func (o *outcome) standing() standing {
	if !o.ended() {
		return standing{state: "waiting"}
	}
	code := ""
	if e, ok := errors.AsType[*pgconn.PgError](o.err); ok {
		code = e.Code
	}
	switch {
	case o.err == nil:
		return standing{"granted", o.rows}
	case code == "55P03" || errors.Is(o.err, rowlock.ErrConflict):
		return standing{state: "conflict"}
	case code == "40P01" || errors.Is(o.err, rowlock.ErrDeadlock):
		return standing{state: "victim"}
	}
	return standing{state: o.err.Error()}
}

func newLockstep(t *testing.T) *lockstep {
	url, stop, err := peer.ScratchPostgres(t.Context(), "--fsync=off", "--deadlock_timeout=5ms")
	if errors.Is(err, peer.ErrNotInstalled) {
		localtest.Missing(t, err)
	}
	wantErr(t, err, nil)
	t.Cleanup(stop)
	connect := func() *pgx.Conn {
		conn, err := pgx.Connect(soon(t), url)
		wantErr(t, err, nil)
		t.Cleanup(func() { conn.Close(context.Background()) })
		return conn
	}
	l := &lockstep{T: t, client: dial(t, shared), observer: connect(), conflicts: map[[2]rowlock.Mode]bool{}, seen: map[string]int{}}
	for i := range sessionCount {
		l.sessions = append(l.sessions, &session{name: string(rune('A' + i)), conn: connect()})
	}
	l.exec(l.observer, fmt.Sprintf("create table accounts (id bigint primary key); insert into accounts select generate_series(1, %d)", rowCount))
	for _, held := range strengths {
		l.exec(l.observer, fmt.Sprint("begin; ", statement{mode: held, rows: []int64{1}}))
		for _, asked := range strengths {
			_, err := l.sessions[0].conn.Exec(soon(t), statement{mode: asked, rows: []int64{1}, noWait: true}.String())
			l.conflicts[[2]rowlock.Mode{held, asked}] = err != nil
		}
		l.exec(l.observer, "rollback")
	}
	return l
}

func (l *lockstep) exec(conn *pgx.Conn, sql string) {
	l.Helper()
	_, err := conn.Exec(l.Context(), sql)
	wantErr(l, err, nil)
}

func (l *lockstep) note(s *session, what any) {
	l.trace = append(l.trace, fmt.Sprint(s.name, ": ", what))
}

func (l *lockstep) run(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	l.table, l.trace = newTable(), []string{fmt.Sprint("schedule ", seed)}
	for _, s := range l.sessions {
		l.begin(s)
	}
	for range stepCount {
		free := slices.DeleteFunc(slices.Clone(l.sessions), func(s *session) bool { return s.out != nil })
		l.step(free[r.IntN(len(free))], r)
		l.seen["steps"]++
		if !l.compare() {
			break
		}
	}
	// Each transaction ends as soon as its statement has, and so lets the next one go.
	var ends []*outcome
	for _, s := range l.sessions {
		ends = append(ends, background(func() ([]int64, error) {
			_ = s.txn.Release(l.Context()) // it may be a victim
			if s.out != nil {
				<-s.out.postgres.done
			}
			_, err := s.conn.Exec(l.Context(), "rollback")
			return nil, err
		}))
	}
	for _, end := range ends {
		<-end.done
		wantErr(l, end.err, nil)
	}
}

func (l *lockstep) begin(s *session) {
	l.exec(s.conn, "begin")
	*s = session{name: s.name, conn: s.conn, txn: l.client.Begin()}
}

func (l *lockstep) step(s *session, r *rand.Rand) {
	switch kind := r.IntN(16); {
	case kind < 2:
		l.note(s, "commit")
		l.exec(s.conn, "commit")
		release(l, s.txn)
		l.begin(s)
	case kind < 6 && (kind < 3 || len(s.savepoints) == 0):
		l.note(s, fmt.Sprint("savepoint s", len(s.savepoints)))
		l.exec(s.conn, fmt.Sprint("savepoint s", len(s.savepoints)))
		s.savepoints = append(s.savepoints, savepoint{s.txn.Savepoint(), len(s.held)})
	case kind < 6:
		n := r.IntN(len(s.savepoints))
		l.note(s, fmt.Sprint("rollback to s", n))
		l.exec(s.conn, fmt.Sprint("rollback to s", n))
		rollBack(l, s.txn, s.savepoints[n].Savepoint)
		s.savepoints = s.savepoints[:n+1]
		if len(s.held) > s.savepoints[n].held {
			s.held = s.held[:s.savepoints[n].held]
			l.seen["rolled back"]++
		}
	default:
		l.start(s, drawStatement(r))
	}
}

// drawStatement gives a statement that may wait one row. With more, PostgreSQL holds some while it waits for the rest (rule 2).
func drawStatement(r *rand.Rand) statement {
	st := statement{mode: strengths[r.IntN(len(strengths))], rows: []int64{1 + r.Int64N(rowCount)}}
	kind := r.IntN(4)
	if kind < 2 {
		return st
	}
	for range r.IntN(rowCount + 1) {
		st.rows = append(st.rows, 1+r.Int64N(rowCount))
	}
	slices.Sort(st.rows)
	st.rows, st.noWait = slices.Compact(st.rows), kind == 2
	if !st.noWait {
		st.limit = 1 + r.IntN(len(st.rows))
	}
	return st
}

func (l *lockstep) start(s *session, st statement) {
	l.note(s, st)
	if st.noWait {
		l.exec(s.conn, "savepoint attempt") // or its failure would end the transaction
	}
	ctx, conn, txn, table := l.Context(), s.conn, s.txn, l.table
	s.out = &pending{statement: st}
	s.out.postgres = background(func() ([]int64, error) {
		rows, _ := conn.Query(ctx, st.String())
		locked, err := pgx.CollectRows(rows, pgx.RowTo[int64])
		if err != nil && st.noWait {
			_, _ = conn.Exec(ctx, "rollback to attempt")
		}
		return locked, err
	})
	s.out.rowlock = background(func() (locked []int64, err error) {
		keys := ints(st.rows...)
		switch {
		case st.limit > 0:
			keys, _, err = txn.LockAvailable(ctx, table, st.mode, st.limit, keys...)
		case st.noWait:
			_, err = txn.TryLock(ctx, table, st.mode, keys...)
		default:
			_, err = txn.Lock(ctx, table, st.mode, keys...)
		}
		for _, k := range keys {
			n, _ := k.Int()
			locked = append(locked, n)
		}
		return locked, err
	})
}

// settle returns once every statement has ended, or stands in a queue, at two looks in a row.
// The systems themselves say which are waiting, so no guess at a delay decides that.
func (l *lockstep) settle() (postgres, ours map[*session]standing) {
	var last string
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		postgres, ours = map[*session]standing{}, map[*session]standing{}
		atRest, waits := true, false
		for _, s := range l.sessions {
			if s.out != nil {
				postgres[s], ours[s] = s.out.postgres.standing(), s.out.rowlock.standing()
				waits = waits || postgres[s].state == "waiting" || ours[s].state == "waiting"
			}
		}
		if !waits {
			return postgres, ours
		}
		blockers := l.blockersInPostgres()
		locks, err := api.Client{}.Locks(l.Context(), shared.Seeds()[0], api.Query{Table: l.table.String()})
		wantErr(l, err, nil)
		for s := range postgres {
			queued := slices.ContainsFunc(locks.Waiting, func(w api.Wait) bool { return w.Waiter.ID == s.txn.ID().String() })
			atRest = atRest && (postgres[s].state != "waiting" || len(blockers[s]) > 0) && (ours[s].state != "waiting" || queued)
		}
		now := fmt.Sprint(postgres, ours, blockers)
		if atRest && !hasCycle(blockers) && now == last {
			return postgres, ours
		}
		last = ""
		if atRest {
			last = now
		}
	}
	l.Fatalf("the statements never came to rest:\n%s", strings.Join(l.trace, "\n"))
	return nil, nil
}

func (l *lockstep) blockersInPostgres() map[*session][]*session {
	blockers := map[*session][]*session{}
	for _, s := range l.sessions {
		var pids []uint32
		if s.out != nil {
			wantErr(l, l.observer.QueryRow(l.Context(), "select pg_blocking_pids($1)", s.conn.PgConn().PID()).Scan(&pids), nil)
		}
		for _, o := range l.sessions {
			if slices.Contains(pids, o.conn.PgConn().PID()) {
				blockers[s] = append(blockers[s], o)
			}
		}
	}
	return blockers
}

// hasCycle reports whether some chain of waits has more steps than there are sessions.
func hasCycle(waitsFor map[*session][]*session) bool {
	var goesOn func(s *session, steps int) bool
	goesOn = func(s *session, steps int) bool {
		return steps == 0 || slices.ContainsFunc(waitsFor[s], func(o *session) bool { return goesOn(o, steps-1) })
	}
	for s := range waitsFor {
		if goesOn(s, sessionCount) {
			return true
		}
	}
	return false
}

func (l *lockstep) conflict(a, b statement) bool {
	return l.conflicts[[2]rowlock.Mode{a.mode, b.mode}] && slices.ContainsFunc(a.rows, func(row int64) bool { return slices.Contains(b.rows, row) })
}

// holdersInTheWay returns the sessions that hold something in conflict with a statement of s.
func (l *lockstep) holdersInTheWay(s *session, st statement) []*session {
	return slices.DeleteFunc(slices.Clone(l.sessions), func(o *session) bool {
		return o == s || !slices.ContainsFunc(o.held, func(held statement) bool { return l.conflict(held, st) })
	})
}

// deadlocked reports whether the statements that wait for holders form a cycle.
func (l *lockstep) deadlocked() bool {
	waitsFor := map[*session][]*session{}
	for _, s := range l.sessions {
		if s.out != nil && !s.out.noWait && s.out.limit == 0 {
			waitsFor[s] = l.holdersInTheWay(s, s.out.statement)
		}
	}
	return hasCycle(waitsFor)
}

// compare reports whether the two systems still agree. If they do not, the contract must say why.
func (l *lockstep) compare() (same bool) {
	if l.deadlocked() {
		eventually(l, "a victim of "+strings.Join(l.trace, "\n"), func() bool {
			return slices.ContainsFunc(l.sessions, func(s *session) bool { return s.out != nil && s.out.rowlock.standing().state == "victim" })
		})
		l.seen[cycleIsBroken]++
		return false
	}
	postgres, ours := l.settle()
	difference := ""
	for s := range postgres {
		if postgres[s].state == ours[s].state && slices.Equal(postgres[s].rows, ours[s].rows) {
			continue
		}
		why := l.explain(s, postgres, ours)
		if why == "" {
			l.Fatalf("the contract names no such difference: %s is %v in PostgreSQL, and %v in rowlock\n%s", s.name, postgres[s], ours[s], strings.Join(l.trace, "\n"))
		}
		difference = max(difference, why)
	}
	if difference != "" {
		l.seen[difference]++
		return false
	}
	for s, now := range ours {
		l.advance(s, now)
	}
	return true
}

// explain names the rule by which the statement of s may stand differently in the two systems, if there is one.
func (l *lockstep) explain(s *session, postgres, ours map[*session]standing) string {
	// A queue matters only where another statement that has been waiting wants the same row in conflict.
	queuedAt := func(rows ...int64) bool {
		return slices.ContainsFunc(l.sessions, func(o *session) bool {
			return o != s && o.out != nil && (o.out.waited || s.out.waited) && l.conflict(o.out.statement, statement{mode: s.out.mode, rows: rows})
		})
	}
	pgVictim := slices.ContainsFunc(l.sessions, func(o *session) bool { return postgres[o].state == "victim" })
	switch theirs, our := postgres[s], ours[s]; {
	case our.state == "granted" && len(l.holdersInTheWay(s, statement{mode: s.out.mode, rows: our.rows})) > 0:
	case our.state != "granted" && our.state != "waiting" && our.state != "conflict":
	case pgVictim:
		return cycleOfQueuing // and PostgreSQL has let the others have the victim's rows
	case s.out.limit > 0:
		skipped := slices.DeleteFunc(slices.Clone(theirs.rows), func(row int64) bool { return slices.Contains(our.rows, row) })
		if len(skipped) > 0 && !slices.ContainsFunc(skipped, func(row int64) bool { return !queuedAt(row) }) {
			return queueOrder
		}
	case queuedAt(s.out.rows...):
		return queueOrder
	}
	return ""
}

// advance takes in how a statement stands in both systems.
func (l *lockstep) advance(s *session, now standing) {
	switch out := s.out; {
	case now.state == "waiting" && out.waited:
		return
	case now.state == "waiting":
		out.waited = true
	case now.state == "granted":
		s.held, s.out = append(s.held, statement{mode: out.mode, rows: now.rows}), nil
		if out.waited {
			l.seen["granted after a wait"]++
		} else if len(now.rows) < out.limit {
			l.seen["skipped"]++
		}
	case now.state == "conflict":
		s.out = nil
	default:
		l.Fatalf("%s is %v in both:\n%s", s.name, now, strings.Join(l.trace, "\n"))
	}
	l.note(s, now)
	l.seen[now.state]++
}
