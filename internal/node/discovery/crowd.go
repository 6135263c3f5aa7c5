package discovery

import (
	"maps"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/node/api"
)

// rarestCalls still keeps a connection from being closed as idle, which would cost a handshake for each call.
const rarestCalls = 4 * time.Second

// A crowd counts the nodes that call a coordinator by rule 3. The map would not do: it lists only owners, and a node that has just started has none.
type crowd struct {
	mu     sync.Mutex
	called map[string]clock.Time
	pruned clock.Time
}

func (c *crowd) add(addr string) placement.Crowd {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Now()
	if c.called == nil {
		c.called = map[string]clock.Time{}
	} else if now.Sub(c.pruned) > rarestCalls {
		maps.DeleteFunc(c.called, func(_ string, at clock.Time) bool { return now.Sub(at) > 2*rarestCalls })
		c.pruned = now
	}
	if len(c.called) < mostInReach {
		c.called[addr] = now
	}
	return placement.Crowd(len(c.called))
}

func crowdOf(h api.Hello) placement.Crowd { return placement.Crowd(h.Callers) }

// crowdPause is how much longer than answerLasts a caller waits. It is 0 in a small crowd.
func crowdPause(c placement.Crowd) time.Duration {
	return min(c.Stretch(time.Second), rarestCalls) - time.Second
}
