package traffic

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"rowlock"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// An undecidedLog is the folder in which the clients' database keeps a file for each undecided transaction.
// A recovery has a shared flock on a file while it relocks that, and a decision needs an exclusive one. So nothing is relocked after its decision.
type undecidedLog string

// logBeside returns the log of all clients whose histories are in dir.
func logBeside(dir string) undecidedLog { return undecidedLog(filepath.Join(dir, "undecided")) }

// An undecided is a transaction as the log has it.
type undecided struct {
	ID   history.TxnID
	Rows []row
}

type row struct {
	Table rowlock.Table
	Key   int64
}

func (u undecided) name() string { return "transfer " + u.ID.String() }

func (l undecidedLog) path(u undecided) string {
	return filepath.Join(string(l), u.ID.String()+".json")
}

// add comes before Prepare. A client that is killed meanwhile leaves no part of a file.
func (l undecidedLog) add(u undecided) error {
	data, _ := json.Marshal(u) // plain data
	return errors.Join(os.MkdirAll(string(l), 0o755), os.WriteFile(l.path(u)+".new", data, 0o644), os.Rename(l.path(u)+".new", l.path(u)))
}

func (l undecidedLog) decide(u undecided) error {
	return withFlock(l.path(u), syscall.LOCK_EX, func() error { return os.Remove(l.path(u)) })
}

// each calls f for all undecided transactions at once.
func (l undecidedLog) each(f func(undecided) error) error {
	names, _ := fs.Glob(os.DirFS(string(l)), "*.json") // the pattern is well formed
	var all errgroup.Group
	for _, name := range names {
		all.Go(func() error {
			path := filepath.Join(string(l), name)
			err := withFlock(path, syscall.LOCK_SH, func() error {
				var u undecided
				data, err := os.ReadFile(path)
				if err != nil {
					return err
				} else if err := json.Unmarshal(data, &u); err != nil {
					return err
				}
				return f(u)
			})
			if errors.Is(err, fs.ErrNotExist) { // it has been decided meanwhile
				return nil
			}
			return err
		})
	}
	return all.Wait()
}

func withFlock(path string, how int, f func() error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), how); err != nil {
		return err
	}
	defer syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // a child that is being started has the file too
	return f()
}

// A Recovery is the clients' database as it starts. It calls Recover, and relocks what the clients on this machine have left undecided.
type Recovery struct {
	Seeds                   []string
	AdminCerts, ClientCerts string
	Dir                     string          // that has the clients' histories
	Out                     *history.Writer // is told of each transaction that is relocked
	Found                   func()          // is told each time that the cluster is found closed, or has been closed
}

// recoveryLasts is when a recovery is given up, as if its process had died. It is enough for one that no fault meets.
const recoveryLasts = 15 * time.Second

// Repeat starts the database again and again, whatever state the cluster is in, until ctx ends. It returns an error that no fault explains.
func (r Recovery) Repeat(ctx context.Context) error {
	for workload.Sleep(ctx, 300*ms) {
		switch err := r.once(ctx); history.OutcomeOf(err) {
		case history.OK, history.Unavailable, history.Timeout:
		default:
			return err
		}
	}
	return nil
}

func (r Recovery) once(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLasts)
	defer cancel()
	admin, err := rowlock.Dial(ctx, r.Seeds, rowlock.WithCerts(r.AdminCerts))
	if err != nil {
		return err
	}
	defer admin.Close()
	return admin.Recover(ctx, func(ctx context.Context) error {
		r.Found()
		client, err := rowlock.Dial(ctx, r.Seeds, rowlock.WithCerts(r.ClientCerts)) // or the clients could not attach what it prepares
		if err != nil {
			return err
		}
		defer client.Close()
		return logBeside(r.Dir).each(func(u undecided) error { return r.relock(ctx, client, u) })
	})
}

func (r Recovery) relock(ctx context.Context, client *rowlock.Client, u undecided) error {
	defer r.Out.NoteRecovery(u.ID, history.Recovered, history.TxnID{})
	_, err := client.Relock(ctx, u.name(), func(ctx context.Context, txn *rowlock.Txn) error {
		r.Out.NoteRecovery(u.ID, history.Relocking, history.TxnID(txn.ID()))
		for _, row := range u.Rows {
			if _, err := txn.Lock(ctx, row.Table, rowlock.Exclusive, rowlock.Int(row.Key)); err != nil {
				return err
			}
		}
		return nil
	})
	if ctx.Err() != nil {
		return ctx.Err() // err also has the last failure before that
	}
	return err
}
