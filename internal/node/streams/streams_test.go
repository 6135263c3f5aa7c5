package streams

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
)

// A rig is a Sender and one other node, which acknowledges every batch, in simulated time.
type rig struct {
	*Sender

	mu             sync.Mutex
	down           bool
	deafThrough    int // so many of the first connections carry nothing
	dials, packets int
	acked          []uint64
}

// An end is one of a pipe. It loses what follows the greeting if the rig says so.
type end struct {
	net.Conn
	rig     *rig
	number  int
	greeted bool
}

func (e *end) Write(b []byte) (int, error) {
	var deaf bool
	if e.rig.with(func() { deaf, e.greeted = e.greeted && e.number <= e.rig.deafThrough, true }); deaf {
		return len(b), nil
	}
	return e.Conn.Write(b)
}

func (r *rig) Poll(conn *transport.Conn, handle func([]byte) error) error {
	for {
		message, err := conn.Read()
		if err == nil {
			r.with(func() { r.packets++ })
			err = handle(message)
		}
		if conn.Flush(); err != nil {
			return err
		}
	}
}

func (r *rig) FlushAfterStep(conn *transport.Conn) { conn.Flush() }

func (r *rig) TakeAck(ack *wire.Ack) {
	r.with(func() { r.acked = append(r.acked, ack.Position) })
}

func play(t *testing.T, scene func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := new(rig)
		r.Sender = NewSender(t.Context(), r, r.dial)
		defer r.Wait()
		r.Reach(map[string]record.Owner{"b": {ID: "b"}})
		scene(t, r)
	})
}

func (r *rig) with(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) after(d time.Duration, f func()) {
	time.Sleep(d)
	synctest.Wait()
	r.with(f)
}

func (r *rig) dial(ctx context.Context, _ record.Owner) (*transport.Conn, error) {
	var number int
	var down bool
	if r.with(func() { r.dials++; number, down = r.dials, r.down }); down {
		return nil, errors.New("refused")
	}
	here, there := net.Pipe()
	go func() {
		in := transport.NewIncoming(&end{Conn: there, rig: r, number: number})
		if conn, err := in.Link(in); err == nil {
			defer conn.Free()
			Serve(context.Background(), r, conn, func(b *wire.Changes, _, _ func(*wire.Ack)) *wire.Ack {
				return &wire.Ack{Stream: b.Stream, Position: b.Position}
			})
		}
	}()
	return transport.Client(ctx, &end{Conn: here, rig: r, number: number}, nil)
}

func (r *rig) send(to string, positions ...uint64) {
	for _, p := range positions {
		r.Send(to, &wire.Changes{Shard: uint32(p), Stream: 1, Position: p})
	}
}

func TestBatchesOfAllShardsShareOneConnectionInOrder(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.send("b", 1, 2, 3)
		r.send("another incarnation", 4)
		r.after(time.Minute, func() {
			if pings := int(time.Minute / pingEvery); !slices.Equal(r.acked, []uint64{1, 2, 3}) || r.dials != 1 || r.packets != 2*(3+pings) {
				t.Errorf("%v were acknowledged, with %d connections and %d messages", r.acked, r.dials, r.packets)
			}
		})
	})
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.after(0, func() { r.deafThrough = 1 })
		r.send("b", 1)
		r.after(2*pingEvery, func() {})
		r.send("b", 2)
		r.after(0, func() {
			if !slices.Equal(r.acked, []uint64{2}) {
				t.Errorf("%v were acknowledged", r.acked)
			}
		})
	})
}

func TestANodeThatNoRecordNamesIsDialledNoMore(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.after(0, func() { r.deafThrough, r.down = 1, true })
		r.after(3*pingEvery, func() {})
		r.Reach(nil)
		var before int
		r.after(0, func() { before = r.dials })
		r.after(time.Minute, func() {
			if before < 2 || r.dials != before {
				t.Errorf("it was dialled %d times while it was named, and %d times in all", before, r.dials)
			}
		})
	})
}
