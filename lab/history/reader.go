package history

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"rowlock/internal/clock"
)

// pollEvery is how often a reader that follows a run looks for more.
const pollEvery = 20 * time.Millisecond

// A Merge holds at most three batches of each file. They are large because waking a goroutine is slow.
const batchSize = 2048

// A reader yields one file's events, and then an End.
type reader struct {
	file    *os.File
	running context.Context // until it ends, an unsealed file may grow
	at, end int64
	sealed  bool

	header Header
	window Window
	source int
	in     *bufio.Reader
	buf    []byte
	codec  codec
	last   Instant
}

// A batch is some of one file's events, in order.
type batch []entry

// An entry repeats what a Merge needs of an event, so that it need not fetch the event from another core's cache.
type entry struct {
	at    clock.Time
	event *Event
	last  bool
}

// stream decodes the file, a little ahead of whoever takes the batches, until its End or until ctx ends.
func (r *reader) stream(ctx context.Context, out chan<- batch) {
	defer r.file.Close()
	for over := false; !over; {
		b := make(batch, 0, min(batchSize, r.in.Buffered()/8+1))
		// With nothing buffered, the next event may have to be waited for.
		for len(b) == 0 || !over && len(b) < batchSize && r.in.Buffered() > 0 {
			e := r.next()
			over = e.Kind == End
			b = append(b, entry{e.At.Earliest, e, over})
		}
		select {
		case out <- b:
		case <-ctx.Done():
			return
		}
	}
}

func openReader(running context.Context, path string, source int) (*reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &reader{file: file, running: running, at: preambleSize, source: source}
	r.in = bufio.NewReaderSize(r, 1<<18)
	b, err := r.record()
	if err == nil {
		err = json.Unmarshal(b, &r.header)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s is not a history: %w", path, err), file.Close())
	}
	return r, nil
}

// Read reads the bytes of whole records, and waits for more while the writer may be alive.
func (r *reader) Read(b []byte) (int, error) {
	for r.at >= r.end {
		over := r.sealed || r.running.Err() != nil
		var preamble [preambleSize]byte
		if _, err := r.file.ReadAt(preamble[:], 0); err != nil || string(preamble[:len(magic)]) != magic {
			return 0, errMalformed
		}
		r.end, r.sealed = int64(binary.NativeEndian.Uint64(preamble[endAt:])), preamble[sealAt] == 1
		if r.at >= r.end && over {
			return 0, io.EOF
		}
		if r.at >= r.end && !r.sealed {
			time.Sleep(pollEvery)
		}
	}
	n, err := r.file.ReadAt(b[:min(int64(len(b)), r.end-r.at)], r.at)
	r.at += int64(n)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (r *reader) record() ([]byte, error) {
	size, err := binary.ReadUvarint(r.in)
	if err != nil {
		return nil, err
	}
	if size > uint64(r.end) {
		return nil, errMalformed
	}
	if uint64(cap(r.buf)) < size {
		r.buf = make([]byte, size)
	}
	if _, err = io.ReadFull(r.in, r.buf[:size]); err != nil {
		return nil, errMalformed
	}
	return r.buf[:size], nil
}

// next returns the next event that the window lets through.
func (r *reader) next() *Event {
	e := new(Event)
	for r.read(e); e.At.Earliest < r.window.From && (e.Kind < Stall || e.Kind == Tick); {
		r.read(e)
	}
	if r.window.To != 0 && e.At.Earliest > r.window.To {
		*e = Event{Kind: End, Source: r.source, At: Exactly(r.window.To)}
	}
	return e
}

// read takes a file that is cut short or damaged to end there, and says so in its End.
func (r *reader) read(e *Event) {
	*e = Event{Source: r.source}
	b, err := r.record()
	if err == nil {
		err = r.codec.decode(b, e)
	}
	if err != nil {
		*e = Event{Kind: End, Source: r.source, At: r.last, Outcome: Unknown}
		if errors.Is(err, io.EOF) && r.sealed {
			e.Outcome = OK
		}
		return
	}
	o := r.codec.offset.advance(r.codec.now)
	r.last = Instant{max(r.last.Earliest, o.at.Add(o.least)), o.at.Add(o.most)}
	e.At = r.last
}
