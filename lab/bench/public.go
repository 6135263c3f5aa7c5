package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/net/certs"
	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/lab/workload"
)

// A publicConn is a caller of the public API, at one node. It retries after a yield, and if it insists, at once after a refusal.
type publicConn struct {
	publicWay
	stop    context.CancelFunc
	insists bool
}

// A publicWay gets commands to the node, and begins a transaction with its first.
type publicWay interface {
	call(context.Context, *publicTxn, *pb.Command) (*pb.Answer, error)
}

// dialPublic returns System.Connect for callers that take the nodes in turn. They use gRPC's own library for Go, at its defaults.
func dialPublic(addrs []string, certsDir string, insists bool, open func(context.Context, *grpc.ClientConn) (publicWay, error)) func(context.Context) (Conn, error) {
	var dialled atomic.Int64
	return func(context.Context) (Conn, error) {
		security := insecure.NewCredentials()
		if certsDir != "" {
			folder, err := certs.Load(certsDir, nil)
			if err != nil {
				return nil, err
			}
			security = credentials.NewTLS(folder.Dialling())
		}
		addr := addrs[int(dialled.Add(1))%len(addrs)]
		conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(security))
		if err != nil {
			return nil, err
		}
		ctx, stop := context.WithCancel(context.Background())
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		way, err := open(ctx, conn)
		if err != nil {
			stop()
			return nil, err
		}
		return &publicConn{way, stop, insists}, nil
	}
}

func (c *publicConn) Close() error {
	c.stop()
	return nil
}

func (c *publicConn) Begin(o workload.Options) workload.Txn { return &publicTxn{conn: c, options: o} }

const insistFor = time.Second

// Run implements workload.Retrier.
func (c *publicConn) Run(ctx context.Context, o workload.Options, attempt func(workload.Txn) error) error {
	for earlier, began := (publicName{}), time.Now(); ; {
		t := &publicTxn{conn: c, options: o, mayYield: true, retryOf: earlier}
		err, released := attempt(t), t.Release(context.WithoutCancel(ctx))
		insists := c.insists && errors.Is(err, rowlock.ErrUnavailable) && time.Since(began) < insistFor
		if earlier = t.publicName; !insists && !errors.Is(err, rowlock.ErrYield) {
			return cmp.Or(err, released)
		}
	}
}

// A publicTxn begins with its first call.
type publicTxn struct {
	conn       *publicConn
	options    workload.Options
	publicName // zero until then

	mayYield bool
	retryOf  publicName

	heldThrough atomic.Int64 // a clock.Time
	hasFailed   bool         // a call has, so it may be a victim, whose Release can succeed without its locks
}

// HeldThrough implements exclusion.Remote.
func (t *publicTxn) HeldThrough() clock.Time { return clock.Time(t.heldThrough.Load()) }

// noteSuccess is for a reply which says that the locks were held when its request was sent, and will be for trustMs from then.
func (t *publicTxn) noteSuccess(sent clock.Time, trustMs uint32) {
	through := int64(sent.Add(time.Duration(trustMs) * time.Millisecond))
	for old := t.heldThrough.Load(); old < through && !t.heldThrough.CompareAndSwap(old, through); {
		old = t.heldThrough.Load()
	}
}

func (t *publicTxn) call(ctx context.Context, command *pb.Command) (*pb.Answer, error) {
	sent := clock.Now()
	answer, err := t.conn.call(ctx, t, command)
	if _, releases := command.Request.(*pb.Command_Release); err != nil {
		t.hasFailed = true
	} else if !releases || !t.hasFailed {
		t.noteSuccess(sent, answer.GetTrustMs())
	}
	return answer, err
}

// A publicName is what a transaction goes by in a stream, or in single requests.
type publicName struct {
	number uint64
	handle string
}

func (t *publicTxn) beginning() *pb.BeginRequest {
	return &pb.BeginRequest{MayYield: t.mayYield, LockTimeoutMs: uint32(t.options.LockTimeout.Milliseconds())}
}

var publicModes = map[keyspace.Mode]pb.Mode{
	keyspace.KeyShare: pb.Mode_KEY_SHARE, keyspace.Shared: pb.Mode_SHARED, keyspace.Increment: pb.Mode_INCREMENT,
	keyspace.NoKeyUpdate: pb.Mode_NO_KEY_UPDATE, keyspace.Exclusive: pb.Mode_EXCLUSIVE,
}

func publicRequest(table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) *pb.LockRequest {
	request := &pb.LockRequest{Table: uint64(table) &^ uint64(rowlock.Sharded(0)), Sharded: table.IsSharded(), Mode: publicModes[mode]}
	for _, k := range keys {
		request.Keys = append(request.Keys, &pb.Key{Bytes: k.Append(nil)})
	}
	return request
}

func (t *publicTxn) LockAvailable(ctx context.Context, table keyspace.Table, mode keyspace.Mode, limit int, keys []keyspace.Key) (taken []keyspace.Key, _ error) {
	r := publicRequest(table, mode, keys)
	available := &pb.LockAvailableRequest{Table: r.Table, Sharded: r.Sharded, Mode: r.Mode, Keys: r.Keys, Limit: uint32(limit)}
	reply, err := t.call(ctx, &pb.Command{Request: &pb.Command_LockAvailable{LockAvailable: available}})
	for _, k := range reply.GetKeys() {
		taken = append(taken, keyspace.Bytes(k.Bytes))
	}
	return taken, err
}

func (t *publicTxn) Lock(ctx context.Context, table keyspace.Table, mode keyspace.Mode, keys []keyspace.Key) (grant workload.Grant, _ error) {
	ints, others := make([]int64, 0, len(keys)), []keyspace.Key(nil)
	for _, k := range keys {
		if n, isInt := k.Int(); isInt {
			ints = append(ints, n)
		} else {
			others = append(others, k)
		}
	}
	reply, err := t.call(ctx, &pb.Command{Request: &pb.Command_Lock{Lock: publicRequest(table, mode, others)}, Ints: ints})
	if err != nil {
		return grant, err
	}
	got := reply.Grants[0]
	grant = workload.Grant{Fence: got.Fence, Entries: int(got.Entries), Waited: time.Duration(got.WaitedMs) * time.Millisecond}
	for i, r := range got.Ranges {
		grant.Ranges = append(grant.Ranges, keyspace.Range{Lo: keyspace.Bytes(r.Lo.Bytes), Hi: keyspace.Bytes(r.Hi.Bytes)})
		at := slices.IndexFunc(keyspace.Modes[:], func(m keyspace.Mode) bool { return publicModes[m] == got.RangeModes[i] })
		grant.RangeModes = append(grant.RangeModes, keyspace.Modes[at])
	}
	return grant, nil
}

func (t *publicTxn) Validate(ctx context.Context) error {
	if t.publicName == (publicName{}) {
		return nil
	}
	_, err := t.call(ctx, &pb.Command{Request: &pb.Command_Validate{}})
	return err
}

// Err excuses nothing. The check of exclusion goes by HeldThrough.
func (t *publicTxn) Err() error { return nil }

func (t *publicTxn) Release(ctx context.Context) error {
	if t.publicName == (publicName{}) {
		return nil
	}
	_, err := t.call(ctx, &pb.Command{Request: &pb.Command_Release{}})
	return err
}

var publicErrors = map[codes.Code]error{
	codes.Aborted: rowlock.ErrAborted, codes.Unavailable: rowlock.ErrUnavailable,
	codes.ResourceExhausted: rowlock.ErrLimit, codes.DeadlineExceeded: rowlock.ErrTimeout,
	codes.FailedPrecondition: rowlock.ErrYield, // no workload asks not to wait
}

// publicError gives a failure the error that a Go client would have got.
func publicError(failure *pb.Failure) error {
	if failure == nil {
		return nil
	} else if kind := publicErrors[codes.Code(failure.Code)]; kind != nil {
		return fmt.Errorf("%w: %s", kind, failure.Message)
	}
	return errors.New(failure.Message)
}
