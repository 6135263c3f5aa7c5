package streams

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/cluster/record"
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

type end struct {
	*rig
	number  int
	in, out chan []byte
	ctx     context.Context
	hangUp  context.CancelFunc
}

func (e end) Arrived() bool { return len(e.in) > 0 }
func (e end) Flush() error  { return e.ctx.Err() }
func (e end) Close() error  { e.hangUp(); return nil }

func (e end) Queue(m interface{ MarshalVT() ([]byte, error) }) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	b, err := m.MarshalVT()
	if e.packets++; e.number > e.deafThrough {
		e.out <- b
	}
	return err
}

func (e end) Receive(m interface{ UnmarshalVT([]byte) error }) error {
	select {
	case b := <-e.in:
		return m.UnmarshalVT(b)
	case <-e.ctx.Done():
		return io.EOF
	}
}

func play(t *testing.T, scene func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := new(rig)
		r.Sender = NewSender(t.Context(), Config{Dial: r.dial, TakeAcks: func(acks []*wire.Ack) {
			for _, ack := range acks {
				r.with(func() { r.acked = append(r.acked, ack.Position) })
			}
		}})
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

func (r *rig) dial(context.Context, record.Owner) (Link, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dials++; r.down {
		return nil, errors.New("refused")
	}
	ctx, hangUp := context.WithCancel(context.Background())
	there, back := make(chan []byte, 100), make(chan []byte, 100)
	go Serve(ctx, end{r, r.dials, there, back, ctx, hangUp}, func(b *wire.Changes) *wire.Ack { return &wire.Ack{Stream: b.Stream, Position: b.Position} })
	return end{r, r.dials, back, there, ctx, hangUp}, nil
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
