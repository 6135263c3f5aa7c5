package api

import (
	"bufio"
	"bytes"
	"testing"

	"rowlock/internal/net/wire"
)

// An acknowledgement that waited for the rest of the next batch could make a slow route look like a silent standby.
func TestALinksMessageHasArrivedOnlyWhenItIsWhole(t *testing.T) {
	var sent bytes.Buffer
	if err := (&Link{w: bufio.NewWriter(&sent)}).Send(&wire.Entry{Change: make([]byte, 200)}); err != nil {
		t.Fatal(err)
	}
	for n := range sent.Len() + 1 {
		l := Link{r: bufio.NewReader(bytes.NewReader(append(bytes.Clone(sent.Bytes()), sent.Bytes()[:n]...)))}
		if err := l.Receive(new(wire.Entry)); err != nil || l.Arrived() != (n == sent.Len()) {
			t.Errorf("with %d of %d bytes of the next: arrived is %t, after %v", n, sent.Len(), l.Arrived(), err)
		}
	}
}
