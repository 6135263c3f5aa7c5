package api

import (
	"context"
	"errors"
	"net"
	"testing"
)

func TestADialThatIsGivenUpBehindAHandshakeMakesNoConnection(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var d tlsDialer
	d.latest.Store(l.Addr().String(), &handshake{holding: t.Context()})
	request, giveUp := context.WithCancel(t.Context())
	giveUp()
	if _, err := d.dial(context.WithValue(t.Context(), wantedKey{}, request), "tcp", l.Addr().String()); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want the request's error", err)
	}
}
