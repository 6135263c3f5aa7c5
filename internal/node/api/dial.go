package api

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
)

const (
	// holdsOthersFor is how long a handshake keeps other dials from its address. After that its packets may have been lost.
	// Each earlier one that is still unfinished doubles that.
	holdsOthersFor = 3 * time.Second
	// A handshake that is given up loses its place in the node's queue, and still costs that its work.
	handshakeWithin = time.Minute
)

// A tlsDialer begins no handshake with a node that has taken a connection, and has yet to finish the handshake on that.
// A dial outlives its request. So callers that give up and try again would otherwise pile handshakes on whichever end is slow.
type tlsDialer struct {
	folder     *certs.Folder
	handshaken atomic.Int64 // the clock.Time of its latest handshake
	latest     sync.Map     // by address: a *handshake, while that is unfinished
}

type handshake struct {
	holding context.Context // ends when others may dial
	lasts   time.Duration   // at most
}

func (d *tlsDialer) underWay(addr string) (*handshake, bool) {
	latest, _ := d.latest.Load(addr)
	h, ok := latest.(*handshake)
	return h, ok
}

// AwaitsHandshake reports whether a call to addr that needs a new connection would only wait for an earlier one.
func (c Client) AwaitsHandshake(addr string) bool {
	if c.tls == nil {
		return false
	}
	h, ok := c.tls.underWay(addr)
	return ok && h.holding.Err() == nil
}

// wantedKey is how a dial finds the context of its request.
type wantedKey struct{}

func (d *tlsDialer) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	own := &handshake{lasts: holdsOthersFor}
	if wanted, ok := ctx.Value(wantedKey{}).(context.Context); ok {
		if earlier, ok := d.underWay(addr); ok {
			select {
			case <-earlier.holding.Done():
			case <-wanted.Done():
				return nil, wanted.Err()
			}
			if earlier.holding.Err() == context.DeadlineExceeded {
				own.lasts = min(2*earlier.lasts, handshakeWithin/2)
			}
		}
	}
	raw, err := (&net.Dialer{Timeout: mostPatience}).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeWithin)
	defer cancel()
	own.holding, cancel = context.WithTimeout(ctx, own.lasts)
	defer cancel()
	d.latest.Store(addr, own)
	defer d.latest.CompareAndDelete(addr, own)
	conn, err := d.folder.Secure(ctx, raw, addr)
	if err == nil {
		d.handshaken.Store(int64(clock.Now()))
	}
	return conn, err
}
