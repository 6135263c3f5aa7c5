package traffic

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"rowlock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// callers use the public API as docs/api.md says, in plain HTTP and JSON. With the generated client, a mistake in that page would not show.
type callers struct {
	*auditor
	scheme string
	http   http.Client
}

func (a *auditor) newCallers() (_ *callers, err error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 100,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return a.network.dial(ctx, addr) }}
	c := &callers{a, "http", http.Client{Transport: transport}}
	if a.Options.Certs != "" {
		c.scheme = "https"
		transport.TLSClientConfig, err = a.tlsConfig()
	}
	return c, err
}

// work runs a random transaction on the Go clients' tables. Or else it idles on a key that all processes want,
// so that a fault of any client or node finds holders with waiters behind them.
func (c *callers) work(idle bool, dice *rand.Rand) {
	p := &publicTxn{callers: c, node: c.Audit.API[dice.IntN(len(c.Audit.API))]}
	var began reply
	timed(long, func(ctx context.Context) (err error) {
		began, err = p.post(ctx, "Begin", object{"leaseMs": c.lease() / ms})
		return err
	})
	id, err := deadlock.ParseTxnID(began.ID)
	if err != nil {
		time.Sleep(queued)
		return
	}
	p.handle = began.Txn
	t := c.Adopt(p, history.TxnID(id), p.node)
	ctx, stop := context.WithCancel(context.Background())
	go p.keepAlive(ctx, t)
	pause := 20 * ms
	if !idle {
		_ = transact(t, dice)
	} else if pause = queued; granted(t, exclusive(keyspace.Table(firstIdledOn+dice.IntN(3*AuditShards)), of(1))) {
		time.Sleep(holder.DefaultLease + queued)
		validate(t)
	}
	if idle {
		release(t)
	}
	stop()
	time.Sleep(pause)
}

type object = map[string]any

type jsonKey struct {
	Int int64 `json:"int,string"`
}

func toJSON(k keyspace.Key) jsonKey {
	n, _ := k.Int()
	return jsonKey{n}
}

// A reply has the fields of every answer and error.
type reply struct {
	Txn, ID, Code, Message string
	Savepoint              int
	TrustMs                int64
	Renewals               []struct{ TrustMs int64 }
	Keys                   []jsonKey
	Grant                  struct {
		Fence               int64 `json:",string"`
		Fences, ShardFences []json.Number
		Ranges              []struct{ Lo, Hi jsonKey }
		Entries             int
		WaitedMs            int64
		Truncated           bool
	}
	Details []struct {
		Debug struct {
			Cycle  []struct{ Waiter, Holder string }
			Length int
		}
	}
}

var errorsByCode = map[string]error{"aborted": rowlock.ErrAborted, "unavailable": rowlock.ErrUnavailable, "failed_precondition": rowlock.ErrConflict,
	"deadline_exceeded": context.DeadlineExceeded, "resource_exhausted": rowlock.ErrLimit}

// err returns the error that a Go client would have got.
func (r reply) err() error {
	if len(r.Details) == 0 || r.Details[0].Debug.Length == 0 {
		return fmt.Errorf("%w: %s", cmp.Or(errorsByCode[r.Code], errors.New(r.Code)), r.Message)
	}
	err := &rowlock.DeadlockError{Length: r.Details[0].Debug.Length}
	for _, w := range r.Details[0].Debug.Cycle {
		waiter, _ := deadlock.ParseTxnID(w.Waiter) // the checker sees it if a name is wrong
		holder, _ := deadlock.ParseTxnID(w.Holder)
		err.Cycle = append(err.Cycle, rowlock.Wait{Waiter: waiter, Holder: holder})
	}
	return err
}

// A publicTxn is a history.Backend.
type publicTxn struct {
	*callers
	node, handle string
	rollbacks    int

	mu      sync.Mutex
	trusted time.Time
	ended   error // that it has been told of
}

// post repeats a request for as long as its outcome is unknown.
func (t *publicTxn) post(ctx context.Context, method string, request object) (r reply, err error) {
	body, _ := json.Marshal(request)
	asked := time.Now()
	end, _ := ctx.Deadline()
	// The node keeps the deadline, unless it is gone.
	ctx, cancel := context.WithDeadline(context.Background(), end.Add(time.Second))
	defer cancel()
	for ; ; time.Sleep(50 * ms) {
		req, _ := http.NewRequestWithContext(ctx, "POST", t.scheme+"://"+t.node+"/rowlock.v1.Locks/"+method, bytes.NewReader(body))
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set("Connect-Timeout-Ms", fmt.Sprint(max(1, time.Until(end).Milliseconds())))
		answer, err := t.http.Do(req)
		r = (reply{})
		if err == nil {
			err = json.NewDecoder(answer.Body).Decode(&r)
			answer.Body.Close()
		}
		switch {
		case err == nil:
			return r, t.note(r, answer.StatusCode, asked)
		case time.Now().After(end):
			return reply{}, fmt.Errorf("%w: %v", context.DeadlineExceeded, err)
		}
	}
}

// note takes in an answer's trust, which counts from when it was asked for, or the end of the transaction. It returns the answer's error.
func (t *publicTxn) note(r reply, status int, asked time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if status != http.StatusOK {
		if r.Code == "aborted" {
			t.ended = cmp.Or(t.ended, r.err())
		}
		return r.err()
	}
	if len(r.Renewals) > 0 {
		r.TrustMs = r.Renewals[0].TrustMs
	}
	if until := asked.Add(time.Duration(r.TrustMs) * ms); until.After(t.trusted) {
		t.trusted = until
	}
	return nil
}

func (t *publicTxn) keepAlive(ctx context.Context, recorded *history.Txn) {
	for ticks := time.Tick(250 * ms); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			go func() {
				timed(time.Second, t.method("KeepAlive", object{"txns": []string{t.handle}}))
				recorded.NoteHeldUntil()
			}()
		}
	}
}

// method returns a call whose answer says no more than that it succeeded.
func (t *publicTxn) method(name string, request object) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := t.post(ctx, name, request)
		return err
	}
}

func (t *publicTxn) Validate(ctx context.Context) error {
	return t.method("Validate", object{"txn": t.handle})(ctx)
}
func (t *publicTxn) Release(ctx context.Context) error {
	return t.method("Release", object{"txn": t.handle})(ctx)
}

func (t *publicTxn) HeldUntil() (time.Time, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended == nil && time.Now().After(t.trusted) {
		return t.trusted, rowlock.ErrUnavailable
	}
	return t.trusted, t.ended
}

func (t *publicTxn) Err() error {
	_, err := t.HeldUntil()
	return err
}

// Savepoint returns its number, or the error that rolling back to it will have.
func (t *publicTxn) Savepoint() any {
	ctx, cancel := context.WithTimeout(context.Background(), long)
	defer cancel()
	r, err := t.post(ctx, "Savepoint", object{"txn": t.handle})
	if err != nil {
		return err
	}
	return r.Savepoint
}

func (t *publicTxn) RollbackTo(ctx context.Context, savepoint any) error {
	if err, failed := savepoint.(error); failed {
		return err
	}
	t.rollbacks++
	return t.method("RollbackTo", object{"txn": t.handle, "savepoint": savepoint, "rollbacks": t.rollbacks})(ctx)
}

// Do knows only the two modes that the audit uses.
func (t *publicTxn) Do(ctx context.Context, c history.Call) (g history.Grant, _ error) {
	var keys []jsonKey
	for _, k := range c.Keys {
		keys = append(keys, toJSON(k))
	}
	method, request := "Lock", object{"txn": t.handle, "table": c.Table &^ keyspace.Sharded(0), "sharded": c.Table.IsSharded(), "rollbacks": t.rollbacks,
		"mode": map[keyspace.Mode]string{writer: "EXCLUSIVE", reader: "SHARED"}[c.Mode]}
	switch {
	case c.Range != nil:
		method, request["lo"], request["hi"], request["noWait"] = "LockRange", toJSON(c.Range.Lo), toJSON(c.Range.Hi), c.NoWait
	case c.Limit > 0:
		method, request["limit"], request["keys"] = "LockAvailable", c.Limit, keys
	default:
		request["noWait"], request["keys"] = c.NoWait, keys
	}
	r, err := t.post(ctx, method, request)
	if err != nil {
		return g, err
	}
	g.Fence, g.Entries, g.Waited = r.Grant.Fence, r.Grant.Entries, time.Duration(r.Grant.WaitedMs)*ms
	for _, held := range r.Grant.Ranges {
		g.Ranges = append(g.Ranges, keyspace.Range{Lo: keyspace.Int(held.Lo.Int), Hi: keyspace.Int(held.Hi.Int)})
		g.RangeModes = append(g.RangeModes, writer)
	}
	for _, k := range r.Keys {
		g.Picked = append(g.Picked, keyspace.Int(k.Int))
	}
	if c.Limit > 0 {
		c.Keys, g.Truncated = g.Picked, r.Grant.Truncated
	}
	if c.Table.IsSharded() {
		g.Fences = map[int]int64{}
		for i, key := range c.Keys {
			g.Fences[c.Table.ShardOf(key, AuditShards)], _ = r.Grant.Fences[i].Int64()
		}
		for shard, fence := range r.Grant.ShardFences {
			g.Fences[shard], _ = fence.Int64()
		}
	}
	return g, nil
}
