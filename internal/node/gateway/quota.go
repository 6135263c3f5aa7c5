package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "rowlock/internal/node/gateway/rowlockv1"

	"rowlock/internal/net/certs"
)

// What things cost, in bytes of memory, rounded up.
const (
	requestCost   = 32 << 10 // a goroutine and its stream
	bodyByteCost  = 64       // two bytes on the wire can become a message, a key and a sorted copy of it
	txnCost       = 2 << 10
	shardCost     = 512 // for each shard that a transaction may have asked
	savepointCost = 32
)

// A quota shares out memory. No caller gets more than half.
type quota struct {
	what  string
	limit int64

	mu       sync.Mutex
	used     int64
	byCaller map[string]int64
}

func newQuota(what string, limit int64) *quota {
	return &quota{what: what, limit: limit, byCaller: map[string]int64{}}
}

// An account is what one request or transaction has taken from a quota. It is not safe for concurrent use.
type account struct {
	quota  *quota
	caller string
	taken  int64
}

func (a *account) take(bytes int64) error {
	q := a.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	limit := q.limit
	if a.taken == 0 {
		limit -= limit / 8 // newcomers are refused first, so that those under way can finish
	}
	if q.used+bytes > limit || q.byCaller[a.caller]+bytes > limit/2 {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("this node has no more room for the %s of %s: send fewer or smaller ones, or use more nodes", q.what, a.caller))
	}
	q.used += bytes
	q.byCaller[a.caller] += bytes
	a.taken += bytes
	return nil
}

func (a *account) close() {
	q := a.quota
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used -= a.taken
	if q.byCaller[a.caller] -= a.taken; q.byCaller[a.caller] == 0 {
		delete(q.byCaller, a.caller)
	}
	a.taken = 0
}

// An arrival says when a request came, and from which host and certificate.
type arrival struct {
	at     time.Time
	caller string
	who    certs.Identity
}

type arrivalKey struct{}

func arrivalOf(ctx context.Context) arrival { return ctx.Value(arrivalKey{}).(arrival) }

// admit notes a request's arrival, and charges for it from before its first byte is read until it is answered.
func (g *Gateway) admit(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, _, _ := net.SplitHostPort(r.RemoteAddr)
		a := account{quota: g.upkeep, caller: caller}
		if strings.HasPrefix(r.URL.Path, pb.LocksLockProcedure) { // LockRange and LockAvailable too
			a.quota = g.calls
		}
		if err := a.take(requestCost); err != nil {
			_ = refusals.Write(w, r, err)
			return
		}
		defer a.close()
		r = r.WithContext(context.WithValue(r.Context(), arrivalKey{}, arrival{time.Now(), caller, certs.Peer(r.TLS)}))
		r.Body = chargedBody{r.Body, &a}
		next.ServeHTTP(w, r)
	})
}

type chargedBody struct {
	io.ReadCloser
	account *account
}

func (b chargedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refused := b.account.take(int64(n) * bodyByteCost); refused != nil {
		return 0, refused
	}
	return n, err
}
