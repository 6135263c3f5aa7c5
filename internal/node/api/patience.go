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
		if err := clock.Sleep(ctx, left); err != nil || c.tls == nil {
			return err
		}
		if left = min(clock.Time(c.tls.handshaken.Load()).Add(d), began.Add(mostPatience)).Sub(clock.Now()); left <= 0 {
			return nil
		}
		waited := clock.Now().Sub(began)
		left = min(max(left, waited/4), mostPatience-waited) // thousands may be waiting
	}
}

// MayBeBehind reports whether a silence that began at since may be this process's own fault, because it is busy with handshakes.
func (c Client) MayBeBehind(since clock.Time) bool {
	const lately = 250 * time.Millisecond
	now := clock.Now()
	return c.tls != nil && now.Sub(clock.Time(c.tls.handshaken.Load())) < lately && now.Sub(since) < mostPatience
}

// DialWithin returns a context that ends when Await would.
func (c Client) DialWithin(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() { _ = c.Await(ctx, d); cancel() }()
	return ctx, cancel
}
