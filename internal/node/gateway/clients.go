package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"rowlock"
)

// maxClients bounds the gateway's links, of which each Client has one to every owner that it uses. So many callers can have
// transactions open at once. A further one is refused, for if it shared a Client, it could cost another its locks.
const maxClients = 256

// dialWithin is ample for a connection to the gateway's own node, and short of any timeout that a caller is likely to have.
const dialWithin = 2 * time.Second

var (
	errClosing = errors.New("this node is stopping")
	errCrowded = fmt.Errorf("%d other callers have transactions open at this node, which is its limit: use more nodes", maxClients)
)

// clients give each caller that has transactions open a rowlock.Client to itself. A Client does one thing at a time, and has one
// share of each owner's credit. So calls of thousands of parts would hold up the calls of all who shared it, and their leases too.
type clients struct {
	config Config
	closed atomic.Bool

	mu  sync.Mutex
	all [maxClients]client
}

type client struct {
	// These are guarded by clients.mu.
	caller string // the last that it was given to
	txns   int    // that are open

	dialling sync.Mutex
	*rowlock.Client
}

// take returns the client for a new transaction of a caller. It must be given back.
func (cs *clients) take(ctx context.Context, caller string) (*client, error) {
	cs.mu.Lock()
	c := cs.choose(caller)
	if c == nil {
		cs.mu.Unlock()
		return nil, exhausted(errCrowded)
	}
	c.caller, c.txns = caller, c.txns+1
	cs.mu.Unlock()
	if err := cs.dial(ctx, c); err != nil {
		cs.giveBack(c)
		return nil, err
	}
	return c, nil
}

// choose returns nil if every client has transactions of another caller.
func (cs *clients) choose(caller string) *client {
	var idle *client
	for i := range cs.all {
		if c := &cs.all[i]; c.caller == caller {
			return c
		} else if c.txns == 0 && idle == nil {
			idle = c
		}
	}
	return idle
}

func (cs *clients) giveBack(c *client) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.txns--
}

// dial connects c, unless that has been done.
func (cs *clients) dial(ctx context.Context, c *client) (err error) {
	deadline := time.Now().Add(dialWithin) // it starts before the queue for the mutex, so that failures do not add up
	c.dialling.Lock()
	defer c.dialling.Unlock()
	if cs.closed.Load() {
		return connect.NewError(connect.CodeUnavailable, errClosing)
	}
	if c.Client == nil {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		c.Client, err = rowlock.Dial(ctx, cs.config.Seeds, cs.config.Options...)
	}
	return err
}

// close must come after closed has been set.
func (cs *clients) close() {
	var closing sync.WaitGroup
	for i := range cs.all {
		closing.Go(func() {
			c := &cs.all[i]
			c.dialling.Lock()
			defer c.dialling.Unlock()
			if c.Client != nil {
				c.Close()
			}
		})
	}
	closing.Wait()
}
