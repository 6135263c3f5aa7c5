package server

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/net/wire"
	"rowlock/lab/suite"
)

func TestALargeCallToAStalledOwnerHoldsUpNoOtherLinkOfItsClient(t *testing.T) {
	suite.KnownIssue(t)
	r := newRig(t)
	stalled, well := r.idleOwner(1), r.idleOwner(2)
	defer stalled.conn.Close()
	c := r.openLinks(1, 2)
	c.flood(1, callerWindow) // as the caller's other clients would
	c.write(slices.Repeat([]*wire.Relayed{{Link: 1, Message: make([]byte, wire.MaxRequest)}}, 8)...)
	c.write(&wire.Relayed{Link: 2, Message: []byte("request")})
	r.must(well.conn.Stream().SetReadDeadline(time.Now().Add(trunkSilence / 2)))
	if _, err := well.conn.Read(); err != nil {
		t.Errorf("the request for the owner that is well waits for the stalled one: %v", err)
	}
}
