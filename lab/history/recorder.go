package history

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
	"rowlock/lab/workload"
)

// checkEvery is how often a Recorder calls Err on the transactions that hold locks. Each nil extends the time for
// which one is known to have counted on them, and a killed process has no other way to say so.
//
// Bystanders are checked only as they release, and of the others a random few hundred each time: a stall leaves tens
// of thousands holding locks, and checking them all was a load of its own on the client.
const (
	checkEvery  = 40 * time.Millisecond
	mostChecked = 256
	// A bystander is also checked this often during a call, so that the history shows whether it waits in doubt.
	// The checker lets a call be passed over for longer.
	slowCall = time.Second
)

// A Recorder is a client that writes down each of its calls. It is a workload.Client.
type Recorder struct {
	// MoreOptions, if set, gives each transaction options beyond its workload's, which win. earlier is the last to be released, or nil.
	MoreOptions func(o workload.Options, earlier *Txn) Options
	// Trusting has HeldUntil recorded after every call. It costs about as much as the call.
	Trusting bool

	last   atomic.Pointer[Txn]
	client *rowlock.Client
	out    *Writer
	stop   func()

	mu      sync.Mutex
	holders map[*Txn]bool
}

// NewRecorder records the calls made through it to c. Several Recorders may share out.
func NewRecorder(c *rowlock.Client, out *Writer) *Recorder {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	r := &Recorder{client: c, out: out, holders: map[*Txn]bool{}, stop: func() { cancel(); watching.Wait() }}
	watching.Go(func() {
		for ticks := time.Tick(checkEvery); ctx.Err() == nil; <-ticks {
			for _, t := range r.someHolders() {
				_ = t.Err()
			}
		}
	})
	return r
}

func (r *Recorder) someHolders() (some []*Txn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for t := range r.holders {
		some = append(some, t)
		if len(some) == mostChecked {
			break
		}
	}
	return some
}

// Close closes the client, and leaves the Writer open.
func (r *Recorder) Close() error {
	r.stop()
	return r.client.Close()
}

// Options are a transaction's. Those that the checker needs to know are spelled out.
type Options struct {
	Yield    bool
	Durable  bool
	Priority int
	RetryOf  *Txn
	Others   []rowlock.TxnOption
	// LockTimeouts, if set, gives the lock timeout of each call that Do makes.
	LockTimeouts func() time.Duration
}

// Begin implements workload.Client. It returns a *Txn.
func (r *Recorder) Begin(o workload.Options) workload.Txn {
	var options Options
	if r.MoreOptions != nil {
		options = r.MoreOptions(o, r.last.Load())
	}
	if o.LockTimeout > 0 {
		options.Others = append(options.Others, rowlock.WithLockTimeout(o.LockTimeout))
		options.LockTimeouts = nil
	}
	t := r.BeginWith(options)
	t.bystander = o.Class == workload.Bystander
	return t
}

// BeginWith begins a transaction with just these options.
func (r *Recorder) BeginWith(o Options) *Txn {
	terms, options := Terms{}, o.Others
	if earlier := o.RetryOf; earlier != nil {
		earlier.mu.Lock()
		terms = earlier.terms
		earlier.mu.Unlock()
		options = append(options, rowlock.WithRetryOf(earlier.direct))
	}
	// The defaults are left to the client, so that they are checked too.
	if o.Yield {
		options = append(options, rowlock.WithYield(true))
	}
	if o.Priority != 0 {
		options = append(options, rowlock.WithPriority(o.Priority))
	}
	if o.Durable {
		options = append(options, rowlock.WithDurable())
	}
	terms.MayYield, terms.Raised, terms.Retry = o.Yield, o.Priority > 0, o.RetryOf != nil
	t := r.wrap(r.client.Begin(options...), terms)
	t.durable, t.lockTimeouts = o.Durable, o.LockTimeouts
	return t
}

func (r *Recorder) wrap(txn *rowlock.Txn, terms Terms) *Txn {
	return &Txn{recorder: r, backend: goClient{txn, r.client.Shards()}, direct: txn, id: TxnID(txn.ID()), terms: terms}
}

// Adopt records a transaction that was begun through the public API of the node at via. It has no LockAll and no Unlock.
func (r *Recorder) Adopt(b Backend, id TxnID, via string) *Txn {
	return &Txn{recorder: r, backend: b, id: id, via: via}
}

// RunWith records the attempts of rowlock.Client.Run, and leaves it to that to release them.
func (r *Recorder) RunWith(ctx context.Context, attempt func(*Txn) error, mayYield bool, options ...rowlock.TxnOption) error {
	var t *Txn
	if !mayYield {
		options = append(options, rowlock.WithYield(false))
	}
	err := r.client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		terms := Terms{MayYield: mayYield}
		if t != nil {
			_ = t.Release(ctx) // to hear again what Run was told
			terms = t.terms
			terms.Retry = true
		}
		t = r.wrap(txn, terms)
		defer t.noteRelease()
		return attempt(t)
	}, options...)
	if err == nil {
		r.out.Add(&Event{Kind: Released, Txn: t.id})
	} else if t != nil {
		_ = t.Release(ctx)
	}
	return err
}

// A Retrier is a Recorder that is a workload.Retrier too, so that what a workload retries goes through rowlock.Client.Run.
type Retrier struct{ *Recorder }

// Run implements workload.Retrier. It releases each attempt itself, so that the history shows just when its locks were gone.
func (r Retrier) Run(ctx context.Context, o workload.Options, attempt func(workload.Txn) error) error {
	terms := Terms{MayYield: true}
	return r.client.Run(ctx, func(ctx context.Context, txn *rowlock.Txn) error {
		t := r.wrap(txn, terms)
		t.bystander = o.Class == workload.Bystander
		err := attempt(t)
		_ = t.Release(ctx) // the client asks again, and hears the same
		terms = t.terms
		terms.Retry = true
		return err
	}, o.TxnOptions()...)
}
