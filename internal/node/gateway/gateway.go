// Package gateway serves the public API of proto/rowlock/v1, as gRPC and as HTTP/JSON. The node acts as
// its callers' client, which adds one link to the chain of leases:
//
//	coordinators --> a shard's owner --> the gateway's client --> the caller
//
// The gateway keeps a transaction for a lease after it last heard of it. Separately, each reply promises the
// caller an instant until which the locks are safe. Four rules keep that promise true:
//
//  1. It is never later than rowlock.Txn.HeldUntil, which allows for the gateway's death, its pauses, and an abort.
//  2. It is never later than the end of the caller's lease.
//  3. A grant is not reported until the promises already made hold for it too. So replies may arrive in any order.
//  4. A gateway that closes waits for its promises to run out before it releases anything.
//
// The instant travels as a time since the request arrived. The caller counts it from when it sent the request,
// which can only be earlier.
//
// A [session] is one transaction. Calls reach it in a [stream], or as single requests ([service]), which may come late or twice.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/lease"
	"rowlock/internal/node/api"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// maxRequestBytes fits about 100,000 integer keys.
const maxRequestBytes = 1 << 20

// Config describes a Gateway.
type Config struct {
	Node    string               // its name, which every answer bears in the header Rowlock-Node
	Cluster func() string        // its cluster's id, once it has joined
	Seeds   []string             // its own address first
	Options []rowlock.Option     // for Dial
	Ready   func() error         // what health checks report
	CutOff  func() bool          // whether the node is without a lease; nil if it never is
	Lease   func() time.Duration // the cluster's; nil for the default
	Closer  Closer
	// SetTable changes a table's settings, as the admin interface does.
	SetTable func(context.Context, api.TableChange) (record.Tables, error)

	// These are for passing a stream on to the node that has it.
	Locate func(node string) (addr string, _ error) // nil if there are no others
	TLS    func() *tls.Config                       // nil for none
}

// A Gateway sends nothing and starts nothing until a caller begins a transaction.
type Gateway struct {
	node     string
	addr     string
	cluster  func() string
	ready    func() error
	cutOff   func() bool
	lease    func() time.Duration
	closer   Closer
	setTable func(context.Context, api.TableChange) (record.Tables, error)
	locate   func(string) (string, error)
	tls      func() *tls.Config
	sessions *registry
	teams    teams
	clients  clients
}

// New returns a Gateway, to be mounted and in the end closed.
func New(config Config) *Gateway {
	sessions := newRegistry()
	if config.Lease == nil {
		config.Lease = func() time.Duration { return lease.Default }
	}
	if config.CutOff == nil {
		config.CutOff = func() bool { return false }
	}
	if config.Locate == nil {
		config.Locate = func(string) (string, error) { return "", errors.New("this node knows no others") }
	}
	return &Gateway{
		node: config.Node, addr: config.Seeds[0], cluster: config.Cluster, ready: config.Ready, cutOff: config.CutOff, locate: config.Locate, tls: config.TLS,
		lease: config.Lease, closer: config.Closer, setTable: config.SetTable,
		sessions: sessions, clients: clients{config: config, closing: sessions.forgetThoseOf},
	}
}

// Mount adds the API, its reflection and its health checks to mux, which must be served by a callers.Frontend.
func (g *Gateway) Mount(mux *http.ServeMux) {
	// A compressed request could cost any amount, so none is taken.
	limits := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(reserveWhileWaiting), connect.UnaryInterceptorFunc(service{Gateway: g}.releaseHoweverLate)))
	options := connect.WithHandlerOptions(limits, connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
	mount := func(path string, h http.Handler) { mux.Handle(path, g.named(chargeBody(h))) }
	path, locks := pb.NewLocksHandler(service{Gateway: g}, options)
	mount(path, locks)
	mount(pb.LocksUnlockProcedure, ifRoomToDecode(locks, connect.NewUnaryHandlerSimple(pb.LocksUnlockProcedure, service{Gateway: g}.refuseUnlock, limits))) // which skips most fields
	streams := connect.NewBidiStreamHandler(pb.LocksStreamProcedure, g.carry, options, connect.WithReadMaxBytes(maxBatchBytes), connect.WithCodec(batchCodec{}))
	mux.Handle(pb.LocksStreamProcedure, g.named(carried(streams)))
	mount(grpchealth.NewHandler(health(g.ready), options))
	reflector := grpcreflect.NewStaticReflector(pb.LocksName, grpchealth.HealthV1ServiceName)
	mount(grpcreflect.NewHandlerV1(reflector, options))
	mount(grpcreflect.NewHandlerV1Alpha(reflector, options))
}

const nodeHeader = "Rowlock-Node"

// named lets a caller behind a balancer tell another node from its own after a restart. Neither knows its transactions.
func (g *Gateway) named(next http.Handler) http.Handler {
	name := url.QueryEscape(g.node)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if name != "" {
			w.Header().Set(nodeHeader, name)
		}
		next.ServeHTTP(w, r)
	})
}

// Close aborts the open transactions, and releases them once their callers no longer trust them: within a second.
func (g *Gateway) Close() {
	g.clients.closed.Store(true)
	sessions, streams := g.sessions.open()
	for _, st := range streams {
		st.close(fmt.Errorf("%w: %w", rowlock.ErrAborted, errClosing))
		sessions = append(sessions, st.open()...)
	}
	for _, s := range sessions {
		for s.lastPromise() > clock.Now() { // a sleep is short while the system's clock is slewed
			time.Sleep(s.lastPromise().Sub(clock.Now()))
		}
	}
	g.clients.close()
}

type health func() error

func (ready health) Check(_ context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case r.Service != "" && r.Service != pb.LocksName:
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such service"))
	case ready() != nil:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// Watch has the handler look again every second. It tells the caller only of changes.
func (health) Watch(_ context.Context, _ *grpchealth.CheckRequest, look func()) (stop func(), _ error) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for {
			select {
			case <-time.After(time.Second):
				look()
			case <-ctx.Done():
				return
			}
		}
	}()
	return stop, nil
}
