package api

import (
	"context"
	"time"

	"rowlock/internal/clock"
)

// mostPatience is time for a coordinator's handshakes with a thousand nodes.
const mostPatience = 10 * time.Second

// Await sleeps until d has passed in which this Client has finished no handshake. While it does, another dial may only be waiting its turn
// for this process's CPU, and to repeat that would make the queue longer.
func (c Client) Await(ctx context.Context, d time.Duration) error {
	for began, left := clock.Now(), d; ; {
		if err := clock.Sleep(ctx, left); err != nil || c.handshaken == nil {
			return err
		}
		if left = min(clock.Time(c.handshaken.Load()).Add(d), began.Add(mostPatience)).Sub(clock.Now()); left <= 0 {
			return nil
		}
		left = max(left, clock.Now().Sub(began)/4) // thousands may be waiting
	}
}

// DialWithin returns a context that ends when Await would.
func (c Client) DialWithin(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() { _ = c.Await(ctx, d); cancel() }()
	return ctx, cancel
}
