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

// holdsOthersFor is how long a handshake keeps other dials from its address. After that its packets may have been lost.
const holdsOthersFor = 3 * time.Second

// A tlsDialer begins no handshake with a node that has taken a connection, and has yet to finish the handshake on that.
// A dial outlives its request. So callers that give up and try again would otherwise pile handshakes on whichever end is slow.
type tlsDialer struct {
	folder     *certs.Folder
	handshaken atomic.Int64 // the clock.Time of its latest handshake
	underWay   sync.Map     // by address: a context that ends when others may dial
}

// wantedKey is how a dial finds the context of its request.
type wantedKey struct{}

func (d *tlsDialer) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if wanted, ok := ctx.Value(wantedKey{}).(context.Context); ok {
		if earlier, ok := d.underWay.Load(addr); ok {
			select {
			case <-earlier.(context.Context).Done():
			case <-wanted.Done():
				return nil, wanted.Err()
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, mostPatience)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	holding, release := context.WithTimeout(ctx, holdsOthersFor)
	defer release()
	d.underWay.Store(addr, holding)
	defer d.underWay.CompareAndDelete(addr, holding)
	conn, err := d.folder.Secure(ctx, raw, addr)
	if err == nil {
		d.handshaken.Store(int64(clock.Now()))
	}
	return conn, err
}
