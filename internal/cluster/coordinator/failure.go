package coordinator

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.uber.org/zap/zapcore"

	"rowlock/internal/clock"
)

var errFailed = errors.New("its etcd member has failed")

// A failure takes the place of the end of the process, which etcd asks of its logger whenever a write fails, among other things.
type failure struct {
	failed chan struct{}
	once   sync.Once
	cause  error // set before failed is closed
}

func newFailure() *failure { return &failure{failed: make(chan struct{})} }

// OnWrite parks the goroutine for good, so that the member has done nothing that a paused one could not have.
// To return, or to run its deferred calls, would let it go on from a write that is half made.
func (f *failure) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	f.once.Do(func() {
		f.cause = fmt.Errorf("%w: %s", errFailed, entry.Message)
		for _, field := range fields {
			if err, ok := field.Interface.(error); ok {
				f.cause = fmt.Errorf("%w: %w", f.cause, err)
			}
		}
		close(f.failed)
	})
	select {}
}

func (f *failure) err() error {
	select {
	case <-f.failed:
		return f.cause
	default:
		return nil
	}
}

// stepWithin is how long each step of a stop is waited for. One takes milliseconds, or never ends.
const stepWithin = time.Second

// stop ends the member's part in its group, whatever state it is in. It reports whether etcd has also closed its files.
func (m *member) stop() (closed bool) {
	healthy, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-m.failed:
			cancel()
		case <-healthy.Done():
		}
	}()
	// Requests end first. A read that meets the closed database panics with a lock held, and the database then waits for that for ever.
	finishesInTime(healthy, m.ports.close)
	if closed = finishesInTime(healthy, m.Server.HardStop); !closed {
		abandon(m.Server)
	}
	return closed
}

// abandon silences a member that does not stop. Left alone, it would go on voting: etcd stops raft only after all that writes.
// What remains of it is some goroutines that wait, and its database's mapping.
//
// Once its transport is paused it sends nothing. If the pause does not finish, the transport's lock is taken, which sending needs too.
// The rest frees its connections and its timers, and for that etcd has no public way.
func abandon(s *etcdserver.EtcdServer) {
	finishesInTime(context.Background(), s.PauseSending)
	r := reflect.ValueOf(s).Elem().FieldByName("r")
	go private[raft.Node](r, "Node").Stop()
	go private[*time.Ticker](r, "ticker").Stop()
	finishesInTime(context.Background(), private[rafthttp.Transporter](r, "transport").Stop)
}

// private reads a field of etcd's that is set only once. The tests of this file fail if another release of etcd has no such field.
func private[T any](of reflect.Value, name string) T {
	field := of.FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(T)
}

// finishes calls f, and waits for it until ctx ends.
func finishes(ctx context.Context, f func()) bool {
	done := make(chan struct{})
	go func() { f(); close(done) }()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

func finishesInTime(ctx context.Context, f func()) bool {
	ctx, cancel := context.WithTimeout(ctx, stepWithin)
	defer cancel()
	return finishes(ctx, f)
}

const (
	// tryFolderEvery is how often a folder that had no room is tried again.
	tryFolderEvery = time.Second
	// Each member that fails leaves something behind in memory. So if they fail although there is room, they are started ever more seldom.
	maxBackOff = 5 * time.Minute
)

// A hold keeps a node from starting a member for a while.
type hold struct {
	why   error
	until clock.Time

	backOff  time.Duration // after the latest failure
	failedAt clock.Time
}

// backOff notes that a member has failed.
func (sv *Supervisor) backOff(why error) {
	sv.cfg.Log.Error("this node gives up its vote, until it can start another member of etcd", "why", why)
	h, now := &sv.hold, clock.Now()
	if now.Sub(h.failedAt) > h.backOff+time.Minute {
		h.backOff = 0
	}
	h.backOff, h.failedAt = min(max(2*h.backOff, tryFolderEvery), maxBackOff), now
	h.why, h.until = why, now.Add(h.backOff)
}

// mayStart returns nil if a member that started now would have room to write. The node must have none.
func (sv *Supervisor) mayStart() error {
	h := &sv.hold
	if h.why != nil && clock.Now() < h.until {
		return h.why
	}
	h.why, h.until = nil, clock.Now().Add(tryFolderEvery)
	if err := tryFolder(sv.cfg.Dir); err != nil {
		h.why = fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return h.why
}
