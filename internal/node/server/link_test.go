package server

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/net/certs"
	"rowlock/internal/node/callers"
	"rowlock/internal/node/callers/callerstest"
)

func TestCallersOfOneNodesPublicAPIHaveRationsOfTheirOwn(t *testing.T) {
	r := newRigOf(t, Config{LockMemory: 128 << 20})
	r.server.memory.Reserve(-r.server.memory.AboveScarce())
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	callerstest.ServeLinks(t, l, 64<<20, func(link *callers.Link) {
		link.Name = certs.Identity{Role: certs.Node, Name: "gateway"}.String()
		r.server.Serve(link)
	})
	table, keys := rowlock.Table(1), make([]rowlock.Key, 8)
	for caller := range 4 {
		client, err := rowlock.Dial(t.Context(), []string{l.Addr().String()}, rowlock.WithLease(time.Minute))
		r.must(err)
		defer client.Close()
		granted := -1
		for ; err == nil; granted++ {
			for i := range keys {
				keys[i] = rowlock.Bytes(fmt.Appendf(nil, "%d %d %500d", caller, granted, i))
			}
			_, err = client.Begin().Lock(t.Context(), table, rowlock.Exclusive, keys...)
		}
		if granted == 0 || !errors.Is(err, rowlock.ErrLimit) {
			t.Fatalf("after %d others had taken all that they could, a caller got %d grants and then %v", caller, granted, err)
		}
	}
}
