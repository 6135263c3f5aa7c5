// Package shell lets a person take locks by hand, with one transaction at a time. [Help] lists the commands.
//
//	rowlock> lock 1 42
//	rowlock> lock 2 1..20000
//	rowlock> release
//
// The first lock begins a transaction, and one that is aborted is released at once. The same lines work from a pipe.
// It takes locks only through the public client, so it shows just what a program would see.
package shell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"rowlock"
)

// Help lists the commands.
const Help = `  lock  TABLE KEY...     lock keys exclusive: 42, a word, or 1..5000 for each of those
  share TABLE KEY...     lock keys shared
  try   TABLE KEY...     lock keys exclusive, or fail at once
  range TABLE LO HI      lock a range exclusive; add "shared" to share it
  try-range TABLE LO HI  lock a range exclusive, or fail at once
  prefix TABLE WORD      lock every key that begins so
  all   TABLE KEY...     lock keys of several tables, all or none: all 1 42 and shared 2 7
  table TABLE            lock every key of a table
  lock MODE TABLE ...    any of these but share in a mode: key-share, shared, increment, no-key-update or exclusive
  savepoint, rollback    note what is held, and go back to that
  unlock TABLE KEY...    go back to the last savepoint for just these keys
  validate               ask the owners whether every lock has been held without a break
  release                end the transaction; the next lock begins another
  begin [LABEL]          begin one with a label; "begin --yield [LABEL]" begins one that may yield,
                         and "begin --durable [LABEL]" one that outlives the loss of an owner from its first lock;
                         "begin --recovery [LABEL]" begins one that may lock while the cluster is closed
  prepare NAME           name the transaction, so that its locks outlive this shell
  attach NAME            take over the transaction that was prepared under that name
  retry                  release, and begin another attempt; after a yield, its first lock waits for the obstacle to go
  sleep DURATION         do nothing for a while, such as 2s
  help, quit             Ctrl-C withdraws a waiting call, and Ctrl-D quits
`

type shell struct {
	client     *rowlock.Client
	out        io.Writer
	txn        *rowlock.Txn // nil between transactions
	savepoints []rowlock.Savepoint

	// The latest transaction, open or not, and how it was begun.
	latest  *rowlock.Txn
	options []rowlock.TxnOption
}

// Run does the commands that come from in until it ends, or ctx does. Unless in is a terminal,
// it also returns an error if any of them failed.
func Run(ctx context.Context, client *rowlock.Client, in io.Reader, out io.Writer) error {
	t, err := openTerminal(in, out)
	if err != nil {
		return err
	}
	defer t.close()
	s := &shell{client: client, out: t.out}
	if t.interactive {
		fmt.Fprintf(s.out, "Connected to %d shards. Try \"lock 1 42\", or \"help\".\n", client.Shards())
	}
	failures := 0
	for {
		line, more := s.await(ctx, t)
		words := strings.Fields(line)
		if quits := len(words) > 0 && (words[0] == "quit" || words[0] == "exit"); quits || !more {
			break
		} else if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		command, done := t.interruptible(ctx)
		err := s.do(command, words[0], words[1:])
		done()
		if err != nil {
			failures++
			s.report(ctx, err)
		}
	}
	if failures > 0 && !t.interactive {
		return fmt.Errorf("%d of the commands failed", failures)
	}
	return nil
}

// await returns the next line. A person hears at once of an abort; a script, from its next command.
func (s *shell) await(ctx context.Context, t *terminal) (line string, more bool) {
	lines := t.next()
	for {
		var aborted <-chan struct{}
		if s.txn != nil && t.interactive {
			aborted = s.txn.Done()
		}
		select {
		case line, more = <-lines:
			return line, more
		case <-aborted:
			s.report(ctx, s.txn.Err())
		case <-ctx.Done():
			return "", false
		}
	}
}

// report shows an error, and releases the transaction if that was its end.
func (s *shell) report(ctx context.Context, err error) {
	if d, ok := errors.AsType[*rowlock.DeadlockError](err); ok {
		fmt.Fprintf(s.out, "deadlock of %d transactions, and this one is the victim:\n", d.Length)
		for _, w := range d.Cycle {
			fmt.Fprintf(s.out, "  %s\n", w)
		}
	} else if y, ok := errors.AsType[*rowlock.YieldError](err); ok {
		stuck := y.Stuck.String()
		if y.Stuck.Holder == (rowlock.TxnID{}) {
			stuck = fmt.Sprintf("it waits for shard %d, which does not answer", y.Shard)
		}
		fmt.Fprintf(s.out, "this transaction is to yield, and keeps its locks until you release, roll back or retry:\n  %s\n  %s\n", stuck, y.HeldUp)
	} else if errors.Is(err, context.Canceled) {
		fmt.Fprintln(s.out, "withdrawn")
	} else {
		fmt.Fprintln(s.out, "error:", strings.TrimPrefix(err.Error(), "rowlock: "))
	}
	if s.txn != nil && errors.Is(s.txn.Err(), rowlock.ErrAborted) {
		_ = s.release(ctx) // it would only repeat err
	}
}

func (s *shell) do(ctx context.Context, verb string, args []string) error {
	switch verb {
	case "lock", "share", "try", "range", "try-range", "prefix", "all", "table":
		return s.lock(ctx, verb, args)
	case "unlock":
		return s.unlock(ctx, args)
	case "begin":
		return s.begin(args)
	case "prepare":
		return s.prepare(ctx, strings.Join(args, " "))
	case "attach":
		return s.attach(ctx, strings.Join(args, " "))
	case "retry":
		return s.retry(ctx, args)
	case "sleep":
		return s.sleep(ctx, strings.Join(args, ""))
	case "help":
		_, err := io.WriteString(s.out, Help)
		return err
	}
	do := map[string]func(context.Context) error{"savepoint": s.savepoint, "rollback": s.rollback, "validate": s.validate, "release": s.release}[verb]
	switch {
	case do == nil:
		return fmt.Errorf("there is no command %q: try help", verb)
	case len(args) > 0:
		return fmt.Errorf("%s takes nothing after it", verb)
	case s.txn == nil:
		return errors.New("there is no transaction")
	}
	return do(ctx)
}

func (s *shell) begin(args []string) error {
	if s.txn != nil {
		return errors.New("a transaction is open: release it first")
	}
	flags := map[string]rowlock.TxnOption{"--yield": rowlock.WithYield(true), "--durable": rowlock.WithDurable(), "--recovery": rowlock.WithRecovery()}
	for s.options = nil; len(args) > 0 && flags[args[0]] != nil; args = args[1:] {
		s.options = append(s.options, flags[args[0]])
	}
	s.options = append(s.options, rowlock.WithLabel(cmp.Or(strings.Join(args, " "), "shell")))
	s.start(s.options)
	return nil
}

func (s *shell) start(options []rowlock.TxnOption) {
	s.txn, s.savepoints = s.client.Begin(options...), nil
	s.latest = s.txn
	fmt.Fprintln(s.out, "began", s.txn.ID())
}

func (s *shell) retry(ctx context.Context, args []string) error {
	switch {
	case len(args) > 0:
		return errors.New("retry takes nothing after it")
	case s.latest == nil:
		return errors.New("there has been no transaction")
	case s.txn != nil:
		if err := s.release(ctx); err != nil && !errors.Is(err, rowlock.ErrAborted) {
			return err
		}
	}
	s.start(append(slices.Clip(s.options), rowlock.WithRetryOf(s.latest)))
	return nil
}

func (s *shell) sleep(ctx context.Context, text string) error {
	d, err := time.ParseDuration(text)
	if err != nil {
		return errors.New("sleep takes a duration, such as 2s")
	}
	var aborted <-chan struct{}
	if s.txn != nil {
		aborted = s.txn.Done()
	}
	select {
	case <-aborted:
		return s.txn.Err()
	case <-time.After(d):
	case <-ctx.Done():
	}
	return nil
}

func (s *shell) savepoint(context.Context) error {
	s.savepoints = append(s.savepoints, s.txn.Savepoint())
	fmt.Fprintln(s.out, "savepoint", len(s.savepoints))
	return nil
}

func (s *shell) rollback(ctx context.Context) error {
	n := len(s.savepoints)
	if n == 0 {
		return errors.New("there is no savepoint")
	}
	if err := s.txn.RollbackTo(ctx, s.savepoints[n-1]); err != nil {
		return err
	}
	s.savepoints = s.savepoints[:n-1]
	fmt.Fprintln(s.out, "rolled back to savepoint", n)
	return nil
}

func (s *shell) validate(ctx context.Context) error {
	err := s.txn.Validate(ctx)
	if err == nil {
		fmt.Fprintln(s.out, "every lock has been held without a break")
	}
	return err
}

func (s *shell) release(ctx context.Context) error {
	txn := s.txn
	s.txn = nil
	err := txn.Release(ctx)
	if err == nil || errors.Is(err, rowlock.ErrAborted) {
		fmt.Fprintln(s.out, "released", txn.ID())
	}
	return err
}
