package api

import (
	"testing"
	"testing/synctest"
	"time"

	"rowlock/internal/clock"
)

func TestADialIsWaitedForWhileOtherHandshakesFinish(t *testing.T) {
	for handshakes, want := range map[int]time.Duration{0: time.Second, 5: 2500 * time.Millisecond, 100: mostPatience} {
		synctest.Test(t, func(t *testing.T) {
			c, began, took := Client{tls: new(tlsDialer)}, time.Now(), make(chan time.Duration, 1)
			c.tls.handshaken.Store(int64(clock.Now()))
			ctx, cancel := c.DialWithin(t.Context(), time.Second)
			defer cancel()
			go func() { <-ctx.Done(); took <- time.Since(began) }()
			for range handshakes {
				time.Sleep(300 * time.Millisecond)
				c.tls.handshaken.Store(int64(clock.Now()))
			}
			if got := <-took; got != want {
				t.Errorf("beside %d handshakes it waited %v, want %v", handshakes, got, want)
			}
		})
	}
}
