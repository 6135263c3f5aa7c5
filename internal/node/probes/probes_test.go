package probes

import (
	"context"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/health"
	"rowlock/internal/cluster/record"
	"rowlock/internal/net/transport"
)

func TestAnIncarnationThatEndsInSilenceHasStalledUnlessTheGrantorDid(t *testing.T) {
	for name, grantorStalled := range map[string]bool{"the node stood still": false, "the grantor stood still": true} {
		t.Run(name, func(t *testing.T) {
			var p prober
			nodes, now := []health.Node{{Addr: "a"}, {Addr: "b"}}, clock.Time(time.Hour)
			p.observer.Review(nodes, nil, now)
			for range 2 {
				l, awake := &link{to: record.Owner{Addr: "a"}, hangUp: func() {}, sent: now, awaited: true}, clock.Time(0)
				if now = now.Add(2 * ownStall); grantorStalled {
					awake = now
				}
				p.observer.Note("b", time.Millisecond, now)
				p.forget(l, awake, now)
			}
			findings := p.observer.Review(nodes, nil, now)
			if isBlamed := len(findings) == 1 && findings[0].Sure; isBlamed == grantorStalled {
				t.Errorf("the findings are %+v", findings)
			}
		})
	}
}

func TestADialEndsTheContextOfTheOneBefore(t *testing.T) {
	p := prober{Config: Config{Dial: func(context.Context, record.Owner) (*transport.Conn, error) { return nil, context.DeadlineExceeded }}}
	earlier, hangUp := context.WithCancel(t.Context())
	l := &link{hangUp: hangUp}
	l.ended.Store(true)
	p.advance(t.Context(), l, health.CalmGap, clock.Time(time.Hour))
	if p.running.Wait(); earlier.Err() == nil {
		t.Error("it would last as long as the grantor")
	}
}
