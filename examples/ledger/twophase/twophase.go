// Package twophase commits a transaction on several PostgreSQL servers, or on none. It knows nothing of rowlock.
//
// One of the servers is the transaction's home. Its parts on the others are prepared first. Then the home commits its own
// part together with a row in the table of decisions, and that row decides. Last, the prepared parts are committed.
//
// If the process dies in between, anyone can finish: [Servers.Recover] tries to insert the opposite decision under the same
// primary key, and follows whichever got there first. So it is safe at any moment, even while the process is only slow.
package twophase

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Schema is what each server needs, beside a max_prepared_transactions above 0.
//
//go:embed schema.sql
var Schema string

// Servers are the same, in the same order, in every process.
type Servers []*pgxpool.Pool

// A Tx is one attempt at some work. Several goroutines may use it if each keeps to a server of its own.
type Tx struct {
	servers Servers
	work    string
	home    int
	attempt string
	parts   []*pgxpool.Conn // by server, from its first statement until the attempt ends
	last    []pgx.Batch     // by server: see AtCommit
}

// ErrUnknown means that an attempt failed, and that its home could not say whether an earlier one had committed.
var ErrUnknown = errors.New("it is not known whether the work has been done before")

// Do calls f, and commits what it did if it returns nil. After an error nothing has committed, unless ctx has ended or it is [ErrUnknown].
// Work with a given name commits at most once, provided that it always has the same home. Doing it again returns nil.
func (s Servers) Do(ctx context.Context, work string, home int, f func(*Tx) error) error {
	err := s.attempt(ctx, work, home, f)
	if err == nil {
		return nil
	}
	// A repeat can fail for having seen its own earlier commit, as a transfer that has used up the balance does.
	// Looking before the attempt would miss a commit that was still under way.
	var done bool
	if unknown := s[home].QueryRow(ctx, "select exists (select from decisions where work = $1)", work).Scan(&done); unknown != nil {
		return fmt.Errorf("%w: %w, after an attempt that ended with: %v", ErrUnknown, unknown, err)
	} else if done {
		return nil
	}
	return err
}

func (s Servers) attempt(ctx context.Context, work string, home int, f func(*Tx) error) error {
	tx := &Tx{servers: s, work: work, home: home, attempt: fmt.Sprintf("ledger %d %s", home, rand.Text()),
		parts: make([]*pgxpool.Conn, len(s)), last: make([]pgx.Batch, len(s))}
	defer tx.rollBack(ctx)
	if err := f(tx); err != nil {
		return err
	}
	if err := tx.connect(ctx); err != nil {
		return err
	}
	prepared, err := tx.prepare(ctx)
	if err == nil {
		err = tx.commitHome(ctx)
	}
	if err != nil && ctx.Err() != nil {
		return err // the decision may be unknown, so the prepared parts are left to Recover
	}
	tx.finishPrepared(ctx, prepared, err == nil)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.ConstraintName == "work_is_done_once" {
		return nil
	}
	return err
}

// errNoPart follows a first batch that failed before its BEGIN had run. The next would commit by itself.
var errNoPart = errors.New("an earlier statement on this server has failed, so the transaction cannot go on")

// Send runs the statements in the transaction's part on a server.
func (tx *Tx) Send(ctx context.Context, server int, batch *pgx.Batch) (err error) {
	if tx.parts[server] == nil {
		if tx.parts[server], err = tx.servers[server].Acquire(ctx); err != nil {
			return err
		}
		batch = afterBegin(batch)
	} else if tx.parts[server].Conn().PgConn().TxStatus() == 'I' {
		return errNoPart
	}
	return tx.parts[server].SendBatch(ctx, batch).Close()
}

// begin overrides the server's default. At a stricter level, a part could not write what another connection has changed since its first statement.
const begin = "begin isolation level read committed"

func afterBegin(batch *pgx.Batch) *pgx.Batch {
	return &pgx.Batch{QueuedQueries: append([]*pgx.QueuedQuery{{SQL: begin}}, batch.QueuedQueries...)}
}

// AtCommit returns a batch that will be sent to a server together with the end of its part.
// A process that is paused then leaves no open transaction behind, whose row locks Recover could not end.
func (tx *Tx) AtCommit(server int) *pgx.Batch { return &tx.last[server] }

// end sends the last statements of a part. It keeps the connection: statements that wait for a prepared
// part's rows could use up the pool, and leave none to finish it with.
func (tx *Tx) end(ctx context.Context, server int, statements ...string) error {
	tx.last[server].Queue("select") // fails if an earlier statement has: the next would roll back and report no error
	for _, sql := range statements {
		tx.last[server].Queue(sql)
	}
	return tx.parts[server].SendBatch(ctx, &tx.last[server]).Close()
}

// finishPrepared leaves a part to Recover if it fails.
func (tx *Tx) finishPrepared(ctx context.Context, prepared []int, committed bool) {
	var left []int
	for _, server := range prepared {
		var batch pgx.Batch
		batch.Queue("rollback") // of the empty transaction that has kept the connection
		batch.Queue(finishing(tx.attempt, committed))
		if conn := tx.parts[server]; conn == nil || conn.SendBatch(ctx, &batch).Close() != nil {
			left = append(left, server)
		}
	}
	tx.rollBack(ctx) // so that it holds no connection while it waits for one
	for _, server := range left {
		_ = finish(ctx, tx.servers[server], tx.attempt, committed)
	}
}

// rollBack ends the parts that are still open, and gives all connections back.
func (tx *Tx) rollBack(ctx context.Context) {
	for server, conn := range tx.parts {
		if conn != nil {
			if conn.Conn().PgConn().TxStatus() != 'I' {
				_, _ = conn.Exec(ctx, "rollback") // if that fails, Release closes the connection, which rolls back too
			}
			conn.Release()
			tx.parts[server] = nil
		}
	}
}

// connect takes every connection that the commit needs, before its statements lock a row. It takes them in the servers' order,
// or two attempts could each have the last one that the other needs. A pooler such as PgBouncer gives one only to an open transaction.
func (tx *Tx) connect(ctx context.Context) (err error) {
	for server, conn := range tx.parts {
		needed := server == tx.home || tx.last[server].Len() > 0
		switch {
		case conn != nil && conn.Conn().PgConn().TxStatus() == 'I':
			return errNoPart
		case conn == nil && needed:
			if tx.parts[server], err = tx.servers[server].Acquire(ctx); err != nil {
				return err
			}
			if _, err = tx.parts[server].Exec(ctx, begin); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepare returns the servers that may have a prepared part. An empty transaction follows each, or a pooler would take the connection back.
func (tx *Tx) prepare(ctx context.Context) (prepared []int, err error) {
	for server, conn := range tx.parts {
		if err == nil && server != tx.home && conn != nil {
			prepared, err = append(prepared, server), tx.end(ctx, server, "prepare transaction '"+tx.attempt+"'", begin)
		}
	}
	return prepared, err
}

// errGivenUp means that Recover decided first.
var errGivenUp = errors.New("the commit took too long, and another process has rolled it back")

// commitHome returns nil if the attempt has committed. Until ctx ends, an error means that it never will.
func (tx *Tx) commitHome(ctx context.Context) error {
	tx.last[tx.home].Queue("insert into decisions (attempt, work) values ($1, $2)", tx.attempt, tx.work)
	err := tx.end(ctx, tx.home, "commit")
	if err == nil {
		return nil
	} else if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.ConstraintName == "decisions_pkey" {
		return errGivenUp
	}
	if tx.parts[tx.home].Conn().PgConn().TxStatus() == 'E' {
		return err // the home's part has failed, and is still open
	}
	// If the connection broke, or the statement was cancelled, the commit may have happened all the same.
	tx.rollBack(ctx)
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if committed, unknown := tx.servers.decide(ctx, tx.home, tx.attempt); committed {
			return nil
		} else if unknown == nil {
			return err
		}
	}
	return ctx.Err()
}

// decide gives an attempt up unless it has committed. Either way the answer is final.
func (s Servers) decide(ctx context.Context, home int, attempt string) (committed bool, err error) {
	err = s[home].QueryRow(ctx, `insert into decisions (attempt) values ($1)
		on conflict (attempt) do update set attempt = $1 returning committed`, attempt).Scan(&committed)
	return committed && err == nil, err
}

func finishing(attempt string, committed bool) (sql string) {
	if committed {
		return "commit prepared '" + attempt + "'"
	}
	return "rollback prepared '" + attempt + "'"
}

func finish(ctx context.Context, server *pgxpool.Pool, attempt string, committed bool) error {
	_, err := server.Exec(ctx, finishing(attempt, committed))
	return err
}

// Recover finishes the parts on a server that have been prepared for longer than patience, and counts how they ended.
// Until then their rows stay locked in PostgreSQL, so every process should call it a few times a second.
// Give it pools of its own: those of the transactions may be used up by statements that wait for these very rows.
func (s Servers) Recover(ctx context.Context, server int, patience time.Duration) (committed, rolledBack int, failed error) {
	rows, _ := s[server].Query(ctx, "select gid from pg_prepared_xacts where gid like 'ledger %' and prepared <= now() - $1::interval", patience)
	attempts, failed := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, attempt := range attempts {
		var home int
		var decision bool
		_, err := fmt.Sscanf(attempt, "ledger %d", &home)
		if err == nil {
			decision, err = s.decide(ctx, home, attempt)
		}
		if err == nil {
			err = finish(ctx, s[server], attempt, decision)
			for tries := 0; tries < 100 && hasCode(err, beingFinished); tries++ {
				time.Sleep(time.Millisecond)
				err = finish(ctx, s[server], attempt, decision)
			}
			if hasCode(err, finishedAlready) { // by another process, which had the same decision
				continue
			}
		}
		switch {
		case err != nil:
			failed = err
		case decision:
			committed++
		default:
			rolledBack++
		}
	}
	return committed, rolledBack, failed
}

// PostgreSQL's codes for a prepared transaction that another connection has got to first.
const beingFinished, finishedAlready = "55000", "42704"

func hasCode(err error, code string) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == code
}

// Transient reports whether work that failed with err may succeed if it is done again.
func Transient(err error) bool {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		const rolledBack, shutDown, lockTimeout, idleTooLong = "40", "57P", "55P03", "25P03"
		const noServer = "08P01" // which PgBouncer says while its database restarts
		return strings.HasPrefix(e.Code, rolledBack) || strings.HasPrefix(e.Code, shutDown) || e.Code == lockTimeout || e.Code == idleTooLong || e.Code == noServer
	}
	_, broken := errors.AsType[*net.OpError](err)
	return broken || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, pgconn.ErrConnClosed) || errors.Is(err, errGivenUp)
}
