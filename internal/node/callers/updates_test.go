package callers

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/net/http2"
)

func TestWindowUpdatesAreHeldInOrderAndForAtMostHalfAWindow(t *testing.T) {
	var stream bytes.Buffer
	var updates heldUpdates
	var sent []byte
	frames, dice, held, saved := http2.NewFramer(&stream, nil), rand.New(rand.NewPCG(1, 1)), uint32(0), 0
	for range 1000 {
		from, increment, isData := stream.Len(), 1+dice.Uint32N(receiveWindow/4), dice.IntN(4) == 0
		if isData {
			_ = frames.WriteData(1, false, make([]byte, dice.IntN(8)))
		} else {
			_ = frames.WriteWindowUpdate(1, increment)
		}
		if out := updates.join(stream.Bytes()[from:], true); len(out) > 0 {
			if sent, held = append(sent, out...), 0; !bytes.Equal(sent, stream.Bytes()) {
				t.Fatal("what has been sent is not what was written")
			}
		} else if held, saved = held+increment, saved+1; isData || held > receiveWindow/2 {
			t.Fatalf("it holds data (%t), or %d bytes of the window", isData, held)
		}
	}
	if saved == 0 {
		t.Error("no update was held")
	}
}
