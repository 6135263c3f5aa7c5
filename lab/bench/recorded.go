package bench

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"rowlock/lab/check"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

// A recording is the history of one run, of any lock service. It is checked once the run is over.
type recording struct {
	dir      string
	out      *history.Writer
	recorder *history.Recorder
	seq      atomic.Uint64
}

func newRecording() (r *recording, err error) {
	r = new(recording)
	if r.dir, err = os.MkdirTemp("", "rowlock-bench-"); err != nil {
		return nil, err
	}
	if r.out, err = history.Create(filepath.Join(r.dir, "bench"+history.Suffix), history.Settings{}, history.ThisMachine()); err != nil {
		return nil, err
	}
	r.recorder = history.NewRecorder(nil, r.out)
	return r, nil
}

func (r *recording) Wrap(inner workload.Client) workload.Client { return recordedClient{r, inner} }

// Violations ends the recording.
func (r *recording) Violations() (int64, string) {
	defer os.RemoveAll(r.dir)
	if err := r.out.Close(); err != nil {
		return 1, err.Error()
	}
	merge, err := history.Open(r.dir)
	if err != nil {
		return 1, err.Error()
	}
	report, err := check.Run(context.Background(), merge, check.Config{})
	if err != nil {
		return 1, err.Error()
	}
	if v := report.Verdicts[check.Exclusion]; v.Violations > 0 {
		return int64(v.Violations), v.Examples[0].Why
	}
	return 0, ""
}

type recordedClient struct {
	*recording
	inner workload.Client
}

func (c recordedClient) Begin(o workload.Options) workload.Txn {
	// The struct hides LockAll, which a Backend does not have.
	return struct{ workload.Txn }{c.recorder.Adopt(anyTxn{Txn: c.inner.Begin(o)}, history.TxnID{Client: 1, Seq: c.seq.Add(1)}, "")}
}

// anyTxn is a history.Backend for the calls that a benchmark makes.
type anyTxn struct{ workload.Txn }

func (t anyTxn) Do(ctx context.Context, c history.Call) (history.Grant, error) {
	g, err := t.Lock(ctx, c.Table, c.Mode, c.Keys)
	return history.Grant{Grant: g}, err
}

func (anyTxn) Savepoint() any                        { return nil }
func (anyTxn) RollbackTo(context.Context, any) error { return nil }
func (t anyTxn) HeldUntil() (time.Time, error)       { return time.Time{}, t.Err() }
