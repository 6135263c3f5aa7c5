package server

import (
	"testing"

	"rowlock/internal/clock"
	"rowlock/internal/net/certs"
	"rowlock/internal/net/wire"
)

func TestARelayedLinkHasItsOwnCallersRightsAndNotItsRelays(t *testing.T) {
	r := newRig(t)
	hello, err := (&wire.Request{Op: wire.Op_HELLO}).MarshalVT()
	r.must(err)
	for caller, unprivileged := range map[string]bool{
		certs.Identity{Role: certs.Client, Name: "ledger"}.String(): true,
		certs.Identity{Role: certs.Admin, Name: "client"}.String():  false,
		"127.0.0.1": false,
	} {
		trunk := r.server.NewTrunk(r.connect().conn, r.addr, 1)
		trunk.handle(&wire.Relayed{Link: 1, Caller: caller, From: "afar", Message: hello}, clock.Now())
		if session := trunk.links[1].session; session.Caller != caller || session.Unprivileged != unprivileged {
			t.Errorf("%s is taken for %s, and for unprivileged: %t", caller, session.Caller, session.Unprivileged)
		}
	}
}
