package transport

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/wire"
)

// newGroup's steps exclude one another, as a client's do.
func newGroup(t *testing.T) *Group {
	var turn sync.Mutex
	g := NewGroup(func(handleAll func(clock.Time), _ time.Duration) {
		turn.Lock()
		defer turn.Unlock()
		handleAll(clock.Now())
	})
	t.Cleanup(g.Close)
	return g
}

// There are more connections than fit a step, and messages of up to several read buffers. Some are sent before Join.
func TestAGroupReadsAllItsConnectionsInOrderAndNothingFromAfterItsStepBegan(t *testing.T) {
	const each = 100
	g, enough := newGroup(t), errors.New("enough")
	body := func(id uint64) []byte { return bytes.Repeat([]byte{byte(id)}, int(id%10*id*70)) }
	var running sync.WaitGroup
	for range 20 {
		client, server := pair(t)
		running.Go(func() {
			for id := range uint64(each) {
				server.Queue(&wire.Reply{Id: id, Ranges: body(id), Echo: int64(clock.Now())})
				server.Flush()
			}
		})
		running.Go(func() {
			var next uint64
			err := g.Join(client, func(message []byte, now clock.Time) error {
				var reply wire.Reply
				switch err := reply.UnmarshalVT(message); {
				case err != nil:
					return err
				case reply.Id != next || !bytes.Equal(reply.Ranges, body(next)):
					return errors.New("a message was lost or damaged")
				case clock.Time(reply.Echo) > now:
					return errors.New("a message was sent after the time at which it was handled")
				}
				if next++; next == each {
					return enough
				}
				return nil
			})
			if err != enough {
				t.Errorf("at message %d: %v", next, err)
			}
		})
	}
	running.Wait()
}

func TestJoinReturnsWhicheverEndClosesAndWhenever(t *testing.T) {
	g := newGroup(t)
	for i := range 200 {
		client, server := pair(t)
		heard, closer := make(chan struct{}), []*Conn{client, server}[i%2]
		go func() {
			if i%4 < 2 {
				server.Queue(&wire.Reply{})
				server.Flush()
				<-heard
			}
			closer.Close()
		}()
		err := g.Join(client, func([]byte, clock.Time) error {
			close(heard)
			return nil
		})
		if err == nil {
			t.Fatal("Join ended without a reason")
		}
	}
}
