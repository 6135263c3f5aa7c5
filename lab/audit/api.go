//go:build unix

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"rowlock"
)

// A caller uses the public API as docs/api.md says, in plain HTTP and JSON.
type caller struct {
	*client
	id, scheme string
	lease      time.Duration
	http       http.Client
	nodes      []node
}

func (c *client) newCaller(id string, network *network) (*caller, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 100,
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return network.dial(ctx, addr) }}
	a := &caller{c, id, "http", c.settings.lease, http.Client{Transport: transport}, c.processes()}
	if !c.tls {
		return a, nil
	}
	config, err := c.tlsConfig()
	a.scheme, transport.TLSClientConfig = "https", config
	return a, err
}

func (s settings) tlsConfig() (*tls.Config, error) {
	file := func(name string) string { return filepath.Join(s.certs("client"), name) }
	cert, err := tls.LoadX509KeyPair(file("tls.crt"), file("tls.key"))
	ca, _ := os.ReadFile(file("ca.crt"))
	config := &tls.Config{Certificates: []tls.Certificate{cert}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)
	return config, err
}

// work runs random transactions on the Go clients' tables. The first workers instead idle on keys that all
// processes want, so that a fault of any client or node finds holders with waiters behind them.
func (a *caller) work(i int, dice *rand.Rand) {
	t := &apiTxn{caller: a, node: a.nodes[dice.IntN(len(a.nodes))]}
	began, failed := t.post("Begin", object{"leaseMs": a.lease / ms}, long)
	if failed != "" {
		time.Sleep(queued)
		return
	}
	t.handle, t.name = began.Txn, began.ID
	t.keepAlive()
	if i >= shards {
		transact(t, dice)
		time.Sleep(20 * ms)
		return
	}
	if t.ask("lock", rowlock.Table(2000+dice.IntN(3*shards)), true, of(1), long).Err == "" {
		time.Sleep(ordinaryLease + queued)
		t.validate()
	}
	t.release(long)
	time.Sleep(queued)
}

type object = map[string]any

type apiKey struct {
	Int int `json:"int,string"`
}

// A reply has the fields of every answer and error.
type reply struct {
	Txn, ID, Code, Message string
	Savepoint              int
	TrustMs                int
	Renewals               []reply
	Keys                   []apiKey
	Grant                  struct {
		Fence             int64 `json:",string"`
		Fences            []json.Number
		Ranges            []struct{ Lo, Hi apiKey }
		Entries, WaitedMs int
	}
	Details []struct {
		Debug struct {
			Cycle  []struct{ Waiter, Holder string }
			Length int
		}
	}
}

type apiTxn struct {
	*caller
	node         node
	handle, name string
	calls        atomic.Int64
	released     atomic.Bool
	rollbacks    int
	stuck        bool // a savepoint or a rollback failed, so it asks for no more

	mu      sync.Mutex
	trusted time.Duration
	victim  bool // it has been told so
}

var kindsOfCode = map[string]string{"aborted": "aborted", "unavailable": "unavailable", "failed_precondition": "conflict",
	"deadline_exceeded": "timeout", "resource_exhausted": "limit"}

// post repeats a request for as long as its outcome is unknown. It returns the kind of its error.
func (t *apiTxn) post(method string, request object, timeout time.Duration) (r reply, kind string) {
	body, _ := json.Marshal(request)
	end := now() + timeout
	// The node keeps the deadline, unless it is gone.
	ctx, cancel := context.WithTimeout(context.Background(), timeout+time.Second)
	defer cancel()
	for ; ; time.Sleep(50 * ms) {
		req, _ := http.NewRequestWithContext(ctx, "POST", t.scheme+"://"+t.node.HTTP+"/rowlock.v1.Locks/"+method, bytes.NewReader(body))
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set("Connect-Timeout-Ms", fmt.Sprint(int(max(1, (end-now())/ms))))
		answer, err := t.http.Do(req)
		if r = (reply{}); err == nil {
			err = json.NewDecoder(answer.Body).Decode(&r)
			answer.Body.Close()
		}
		switch {
		case err != nil && now() >= end:
			return reply{Message: err.Error()}, "timeout"
		case err != nil:
		case answer.StatusCode == http.StatusOK:
			return r, ""
		case len(r.Details) > 0:
			return r, "deadlock"
		default:
			return r, cmp.Or(kindsOfCode[r.Code], "other")
		}
	}
}

func (t *apiTxn) start(op string) *event {
	return &event{Op: op, Txn: t.name, N: int(t.calls.Add(1)), From: now(), Client: t.id, Via: t.node.Addr}
}

// finish records an answer, and the trust that the caller then has.
func (t *apiTxn) finish(e *event, r reply, kind string) *event {
	e.To, e.Err, e.Note = now(), kind, r.Message
	if t.recorder.lie == "long-trust" {
		r.TrustMs *= 20
	}
	t.mu.Lock()
	if t.victim = t.victim || kind == "deadlock"; kind == "" {
		if !t.victim || e.Op != "release" { // judgeReleases has what a victim's says
			t.trusted = max(t.trusted, e.From+time.Duration(r.TrustMs)*ms)
		}
		e.Trusted = t.trusted
	}
	t.mu.Unlock()
	for _, d := range r.Details {
		for _, w := range d.Debug.Cycle {
			e.Cycle = append(e.Cycle, [2]string{w.Waiter, w.Holder})
		}
		e.Unlisted = d.Debug.Length - len(e.Cycle)
	}
	t.write(e)
	return e
}

func (t *apiTxn) keepAlive() {
	time.AfterFunc(250*ms, func() {
		if t.released.Load() {
			return
		}
		t.keepAlive()
		e := t.start("keep-alive")
		if r, kind := t.post("KeepAlive", object{"txns": []string{t.handle}}, time.Second); kind == "" && r.Renewals[0].TrustMs > 0 {
			t.finish(e, r.Renewals[0], "")
		}
	})
}

func (t *apiTxn) ask(op string, table rowlock.Table, x bool, want keys, timeout time.Duration) *event {
	if t.stuck {
		return &event{Err: "unavailable"}
	}
	e := t.start(op)
	e.Table, e.X, e.Keys = table, x, want
	t.write(e)
	var list []apiKey
	for _, k := range want.list() {
		list = append(list, apiKey{number(k)})
	}
	method, request := "Lock", object{"txn": t.handle, "table": table &^ rowlock.Sharded(0), "rollbacks": t.rollbacks,
		"mode": map[bool]string{true: "EXCLUSIVE", false: "SHARED"}[x]}
	switch op {
	case "range":
		method, request["lo"], request["hi"] = "LockRange", list[0], list[len(list)-1]
	case "available":
		method, request["limit"], request["keys"], request["sharded"] = "LockAvailable", limit, list, table.IsSharded()
	default:
		request["noWait"], request["keys"], request["sharded"] = op == "try", list, table.IsSharded()
	}
	r, kind := t.post(method, request, timeout)
	if op == "available" || kind != "" {
		list = r.Keys
	}
	for i, k := range list {
		fence := r.Grant.Fence
		if table.IsSharded() {
			fence, _ = r.Grant.Fences[i].Int64()
		}
		e.Got, e.Fences = e.Got|of(k.Int), append(e.Fences, fence)
	}
	for _, held := range r.Grant.Ranges {
		e.Ranges = append(e.Ranges, span(held.Lo.Int, held.Hi.Int))
	}
	e.Entries, e.Waited = r.Grant.Entries, r.Grant.WaitedMs > 0
	return t.finish(e, r, kind)
}

func (t *apiTxn) validate() *event {
	e := t.start("validate")
	r, kind := t.post("Validate", object{"txn": t.handle}, long)
	return t.finish(e, r, kind)
}

func (t *apiTxn) release(timeout time.Duration) *event {
	e := t.start("release")
	t.write(e)
	r, kind := t.post("Release", object{"txn": t.handle}, timeout)
	t.released.Store(true)
	return t.finish(e, r, kind)
}

func (t *apiTxn) savepoint() func() *event {
	kept := int(t.calls.Load())
	saved, kind := t.post("Savepoint", object{"txn": t.handle}, long)
	t.stuck = t.stuck || kind != ""
	return func() *event {
		e := t.start("rollback")
		e.Max = kept
		t.write(e)
		t.rollbacks++
		r, kind := t.post("RollbackTo", object{"txn": t.handle, "savepoint": saved.Savepoint, "rollbacks": t.rollbacks}, long)
		t.stuck = kind != ""
		return t.finish(e, r, kind)
	}
}
