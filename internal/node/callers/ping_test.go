package callers

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

func TestOnlyUpdatesOfTheConnectionsWindowAreCountedHoweverTheyAreCut(t *testing.T) {
	var stream bytes.Buffer
	frames := http2.NewFramer(&stream, nil)
	if err := errors.Join(frames.WriteWindowUpdate(0, 0x01020304), frames.WriteWindowUpdate(1, 77),
		frames.WriteData(1, false, make([]byte, 4)), frames.WriteWindowUpdate(0, 5)); err != nil {
		t.Fatal(err)
	}
	for size := 1; size <= stream.Len(); size++ {
		var written writtenFrames
		for part := range slices.Chunk(stream.Bytes(), size) {
			written.follow(part)
		}
		if got := written.granted.Load(); got != 0x01020304+5 {
			t.Fatalf("in writes of %d bytes it counts %#x", size, got)
		}
	}
}

// The server's writes are cut wherever its buffer is full.
func TestAPingGoesOnlyBetweenFramesAndNotInsideHeaders(t *testing.T) {
	var stream bytes.Buffer
	frames, gaps := http2.NewFramer(&stream, nil), map[int]bool{}
	for _, f := range []struct {
		write func() error
		gap   bool
	}{
		{func() error { return frames.WriteSettings() }, true},
		{func() error {
			return frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("ab")})
		}, false},
		{func() error { return frames.WriteContinuation(1, false, []byte("cd")) }, false},
		{func() error { return frames.WriteContinuation(1, true, nil) }, true},
		{func() error { return frames.WriteData(1, false, make([]byte, 300)) }, true},
		{func() error { return frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndHeaders: true}) }, true},
	} {
		if err := f.write(); err != nil {
			t.Fatal(err)
		}
		gaps[stream.Len()] = f.gap
	}
	dice := rand.New(rand.NewPCG(1, 1))
	for longest := 1; longest < stream.Len(); longest++ {
		var written writtenFrames
		for at := 0; at < stream.Len(); {
			next := min(at+dice.IntN(longest+1), stream.Len())
			written.follow(stream.Bytes()[at:next])
			if at = next; written.atGap() != gaps[at] {
				t.Fatalf("after %d bytes a ping may go: %t", at, written.atGap())
			}
		}
	}
}
