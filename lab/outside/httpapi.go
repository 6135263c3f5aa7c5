//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// This file is a caller of the public API in HTTP/JSON, written from docs/api.md.

type object = map[string]any

type gateway struct {
	addr   string
	open   sync.Map // of *txn
	failed atomic.Int64
	stream *stream // if requests go through one
}

var (
	gateways []*gateway
	web      = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 200, DialContext: (&net.Dialer{Timeout: time.Second}).DialContext}}
)

type httpTxn struct {
	g          *gateway
	handle     string
	rollbacks  atomic.Int64
	savepoints sync.Map
	ended      atomic.Bool
	lastLock   atomic.Pointer[request] // to be sent again after the release
	lastUndo   atomic.Pointer[request] // to be sent again after later locks
	lastLockIn sync.Map                // by table, to be sent again after an Unlock there
	undone     sync.Map                // the number of the latest Unlock by table, and of the latest RollbackTo under everyTable
}

const everyTable = -1

// overtaken reports whether a later RollbackTo, or a later Unlock in one of its tables, may have freed what q took.
func (h *httpTxn) overtaken(q *request) bool {
	return slices.ContainsFunc(append([]int{everyTable}, q.tables...), func(table int) bool {
		n, ok := h.undone.Load(table)
		return ok && q.body["rollbacks"].(int64) < n.(int64)
	})
}

// sendLate sends a copy of a call for locks after a later undo. It must be refused if it could take back what that has freed.
// Otherwise it is an ordinary repeat, and the other checks see to it that it changes nothing.
func (h *httpTxn) sendLate(t *txn, late request) {
	overtaken := h.overtaken(&late)
	if !overtaken && late.method == "LockAvailable" {
		return // it may rightly take further keys, which the history would not know of
	} else if overtaken && cheat(2) {
		late.body = maps.Clone(late.body)
		late.body["rollbacks"] = h.rollbacks.Load()
	}
	if _, r := h.g.post(late, sec); overtaken {
		note(72, r.Err == "", "a copy of %s of %s succeeded after a later rollback", late.method, t.ID)
	}
}

type request struct {
	method string
	body   object
	tables []int
}

type webKey struct{ Bytes []byte }

type webGrant struct {
	Fence      int64 `json:",string"`
	Fences     []string
	Ranges     []struct{ Lo, Hi webKey }
	RangeModes []string
	Entries    int
	WaitedMs   int64
	Truncated  bool
}

type webWait struct{ Waiter, Holder string }

type reply struct {
	Txn, ID, Code, Message string
	Revision               string
	TrustMs                int64
	Savepoint              int
	Grant                  *webGrant
	Grants                 []*webGrant
	Keys                   []webKey
	Renewals               []struct {
		TrustMs int64
		Ended   string
		InDoubt bool
	}
	Details []struct {
		Type  string
		Debug struct {
			Cycle         []webWait
			Length        int
			Stuck, HeldUp webWait
			Blocked
		}
	}
}

// post gives the node the deadline, and waits a little longer for its answer.
func (g *gateway) post(q request, patience int64) (a reply, r Result) {
	if patience == 0 {
		patience = 20 * sec // the node may be gone without a word
	}
	if g.stream != nil {
		return g.stream.post(q, patience)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(patience+sec))
	defer cancel()
	req := must(http.NewRequestWithContext(ctx, "POST", scheme(me.Certs != "")+g.addr+"/rowlock.v1.Locks/"+q.method, bytes.NewReader(must(json.Marshal(q.body)))))
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Connect-Timeout-Ms", fmt.Sprint(max(1, patience/ms)))
	resp, err := web.Do(req)
	var body []byte
	if err == nil {
		body, err = io.ReadAll(resp.Body)
		resp.Body.Close()
	}
	if err != nil {
		g.failed.Store(now())
		return a, Result{Err: "lost", Msg: err.Error()}
	} else if err := json.Unmarshal(body, &a); err != nil {
		return a, Result{Err: "other", Msg: fmt.Sprintf("%s: %v: %.200q", resp.Status, err, body)}
	} else if resp.StatusCode == 200 {
		return a, r
	}
	kind, known := map[string]struct {
		name   string
		status int
	}{"aborted": {"aborted", 409}, "unavailable": {"unavailable", 503}, "failed_precondition": {"conflict", 400}, "deadline_exceeded": {"timeout", 504},
		"resource_exhausted": {"limit", 429}, "invalid_argument": {"invalid", 400}, "not_found": {"notfound", 404}}[a.Code]
	note(73, !known || kind.status != resp.StatusCode, "%s at %s answered %s: %s", q.method, g.addr, resp.Status, body)
	if r = (Result{Err: kind.name, Msg: a.Message}); !known {
		r.Err = "lost"
	}
	for _, d := range a.Details {
		if d.Type == "rowlock.v1.Blocked" {
			r.Blocked = &d.Debug.Blocked
			continue
		}
		waits := d.Debug.Cycle
		if r.Err, r.Length = "deadlock", d.Debug.Length; d.Type == "rowlock.v1.Yield" {
			r.Err, waits = "yield", []webWait{d.Debug.Stuck, d.Debug.HeldUp}
		}
		for _, w := range waits {
			r.Edges = append(r.Edges, [2]string{w.Waiter, w.Holder})
		}
	}
	return a, r
}

func beginHTTP(t *txn, retryOf *txn) bool {
	n := rand.N(len(gateways))
	for i := 0; i < 8 && now()-gateways[n].failed.Load() < sec; i++ {
		n = rand.N(len(gateways))
	}
	body := object{"leaseMs": me.Lease / ms, "priority": t.Priority, "label": t.Kind, "mayYield": t.MayYield, "durable": t.Durable}
	if retryOf != nil {
		n, body["retryOf"] = retryOf.Gateway-1, retryOf.b.(*httpTxn).handle
	}
	a, r := gateways[n].post(request{method: "Begin", body: body}, 200*ms)
	if r.Err != "" {
		return false
	}
	t.b, t.ID, t.Gateway = &httpTxn{g: gateways[n], handle: a.Txn}, a.ID, n+1
	return true
}

func (g *gateway) keepAlive() {
	for {
		sleep(100 * ms)
		var txns []*txn
		var handles []string
		g.open.Range(func(k, _ any) bool {
			txns, handles = append(txns, k.(*txn)), append(handles, k.(*txn).b.(*httpTxn).handle)
			return true
		})
		if txns == nil {
			continue
		}
		go func() {
			sent := now()
			a, _ := g.post(request{method: "KeepAlive", body: object{"txns": handles}}, sec)
			for i, renewal := range a.Renewals {
				if renewal.Ended != "" {
					txns[i].b.(*httpTxn).ended.Store(true)
				} else if !renewal.InDoubt {
					txns[i].trust(sent, renewal.TrustMs, "KeepAlive")
				}
			}
		}()
	}
}

func (t *txn) trust(sent, trustMs int64, via string) {
	if sent+trustMs*ms > now()+820*ms { // it counts from the sending, so it includes the wait
		note(58, true, "%s of %s gave a trust of %d ms", via, t.ID, trustMs)
	}
	t.vouch(sent, sent+trustMs*ms, via)
}

func (h *httpTxn) alive(t *txn) bool { return !h.ended.Load() }

func webKeyOf(table int, k int64) object {
	if byteTable(table) {
		return object{"bytes": keyBytes(table, k)}
	}
	return object{"int": strconv.FormatInt(k, 10)}
}

func webKeys(q Req) object {
	o, keys := object{"table": q.Table % sharded, "sharded": q.Table >= sharded, "mode": modeNames[q.Mode]}, []object{}
	for _, k := range q.list() {
		keys = append(keys, webKeyOf(q.Table, k))
	}
	o["keys"] = keys
	return o
}

func (h *httpTxn) do(t *txn, call int, a Ask) Result {
	q := request{body: object{}}
	if len(a.Reqs) > 0 && a.Op != "all" {
		q.body = webKeys(a.Reqs[0])
	}
	switch a.Op {
	case "lock", "try":
		q.method, q.body["noWait"] = "Lock", a.Op == "try"
	case "all":
		var reqs []object
		for _, r := range a.Reqs {
			reqs = append(reqs, webKeys(r))
		}
		q.method, q.body["requests"] = "LockAll", reqs
	case "range":
		r := a.Reqs[0]
		q = request{method: "LockRange", body: object{"table": r.Table % sharded, "sharded": r.Table >= sharded, "mode": modeNames[r.Mode], "lo": webKeyOf(r.Table, r.Lo), "hi": webKeyOf(r.Table, r.Hi)}}
	case "table":
		q.method = "LockTable"
		delete(q.body, "keys")
	case "avail":
		q.method, q.body["limit"] = "LockAvailable", a.N
	case "savepoint":
		q.method = "Savepoint"
	case "rollback", "unlock":
		q.method = map[string]string{"rollback": "RollbackTo", "unlock": "Unlock"}[a.Op]
		q.body["savepoint"], _ = h.savepoints.Load(a.N)
		delete(q.body, "mode")
		h.rollbacks.Add(1)
	case "prepare":
		q.method, q.body["name"] = "Prepare", t.Name
	case "validate":
		q.method = "Validate"
	case "release":
		q.method = "Release"
		defer h.g.open.Delete(t)
	}
	for _, r := range a.Reqs {
		q.tables = append(q.tables, r.Table)
	}
	undo := a.Op == "rollback" || a.Op == "unlock"
	if q.body["txn"] = h.handle; len(a.Reqs) > 0 || undo {
		q.body["rollbacks"] = h.rollbacks.Load()
	}
	sent := now()
	answer, r := h.g.post(q, a.Patience)
	// Any request may be repeated when its outcome is unknown.
	for i := 0; r.Err == "lost" && i < 3 && (undo || a.Op == "release" || a.Op == "validate") && now()-sent < sec; i++ {
		sleep(20 * ms)
		answer, r = h.g.post(q, a.Patience)
	}
	if r.Err != "" {
		return r
	}
	switch {
	case a.Op == "savepoint":
		h.savepoints.Store(call, answer.Savepoint)
	case me.Stream: // nothing arrives late there
	case undo:
		h.lastUndo.Store(&q)
		table := everyTable
		if a.Op == "unlock" {
			table = q.tables[0]
		}
		h.undone.Store(table, q.body["rollbacks"])
		if late := h.lastLock.Load(); late != nil && late.body["rollbacks"] != q.body["rollbacks"] && rand.N(4) == 0 {
			h.sendLate(t, *late)
			if there, ok := h.lastLockIn.Load(table); ok && there != late {
				h.sendLate(t, *there.(*request))
			}
		}
	case a.Op == "release":
		if late := h.lastLock.Load(); late != nil && rand.N(10) == 0 {
			go func() {
				_, r := h.g.post(*late, sec)
				note(72, r.Err == "", "%s of %s succeeded after its Release", late.method, t.ID)
			}()
		}
	case len(a.Reqs) > 0:
		for _, table := range q.tables {
			h.lastLockIn.Store(table, &q)
		}
		if h.lastLock.Store(&q); rand.N(4) == 0 && h.lastUndo.Load() != nil {
			h.g.post(*h.lastUndo.Load(), sec) // a late copy, which must free nothing
			note(72, false, "")
		}
	}
	if a.Op != "release" {
		t.trust(sent, answer.TrustMs, q.method)
	}
	if answer.Grant != nil {
		answer.Grants = []*webGrant{answer.Grant}
	}
	for _, k := range answer.Keys {
		r.Taken = append(r.Taken, readKey(a.Reqs[0].Table, k.Bytes))
	}
	for i, g := range answer.Grants {
		table, out := a.Reqs[i].Table, Grant{Fence: g.Fence, Entries: g.Entries, Waited: g.WaitedMs * ms, Truncated: g.Truncated}
		for j, rg := range g.Ranges {
			out.Ranges = append(out.Ranges, Span{readKey(table, rg.Lo.Bytes), readKey(table, rg.Hi.Bytes), slices.Index(modeNames[:], g.RangeModes[j])})
		}
		for _, f := range g.Fences {
			out.Fences = append(out.Fences, must(strconv.ParseInt(f, 10, 64)))
		}
		r.Grants = append(r.Grants, out)
	}
	return r
}
