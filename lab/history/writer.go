package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"rowlock/internal/clock"
)

// TickEvery is how often a Writer measures its clock, and tells a reader that follows it that time has passed.
const TickEvery = 100 * time.Millisecond

// A Writer stamps events and appends them to one file. It is safe for concurrent use.
type Writer struct {
	reference *Reference
	now       func() clock.Time
	stop      chan struct{}
	left      chan *leftEvent
	ticking   sync.WaitGroup

	mu    sync.Mutex
	out   *appender
	codec codec
	buf   []byte
	err   error
}

// Create starts a history at path, which should end in Suffix.
func Create(path string, s Settings, reference *Reference) (*Writer, error) {
	return create(path, s, reference, reference.local)
}

func create(path string, s Settings, reference *Reference, now func() clock.Time) (*Writer, error) {
	w := &Writer{reference: reference, now: now, stop: make(chan struct{}), left: make(chan *leftEvent)}
	w.codec.offset = offset{at: now(), least: -1 << 62, most: 1 << 62}
	var err error
	for try, measured := 0, 0; measured < 10; try++ {
		if err = w.measure(); err == nil {
			measured++
		} else if try > 100 {
			return nil, err
		}
	}
	header, _ := json.Marshal(Header{s, reference.name})
	// A reader never finds the file without its header, and no event is older than the file.
	if w.out, err = newAppender(path + ".new"); err != nil {
		return nil, err
	}
	if err = cmp.Or(w.out.record(header), os.Link(path+".new", path), os.Remove(path+".new")); err != nil {
		return nil, errors.Join(err, w.out.close(false))
	}
	w.Add(&Event{Kind: Tick})
	w.ticking.Go(w.tick)
	w.ticking.Go(w.writeLeft)
	return w, nil
}

// Add records e as happening now. An error is kept for Close, and ends the history.
func (w *Writer) Add(e *Event) { w.AddSince(e, 0) }

// AddSince also sets how long ago the call or the scene that e describes began, by clock.Now.
func (w *Writer) AddSince(e *Event, called clock.Time) {
	const tries = 1000 // about as long as two events take
	for range tries {
		if w.mu.TryLock() {
			w.write(e, called)
			w.mu.Unlock()
			return
		}
	}
	left := &leftEvent{*e, called, make(chan struct{})}
	select {
	case w.left <- left:
		<-left.written
	case <-w.stop:
	}
}

// A leftEvent has found the mutex taken. Once thousands queue on that, each hand-over waits for the scheduler,
// and a Writer gets through fewer events than a busy client makes. So they leave theirs to one goroutine.
type leftEvent struct {
	Event
	called  clock.Time
	written chan struct{}
}

func (w *Writer) writeLeft() {
	for {
		select {
		case <-w.stop:
			return
		case e := <-w.left:
			w.mu.Lock()
			w.write(&e.Event, e.called)
			w.mu.Unlock()
			close(e.written)
		}
	}
}

func (w *Writer) write(e *Event, called clock.Time) {
	if w.err != nil {
		return
	}
	now := w.now()
	if called != 0 {
		ago := clock.Now().Sub(called) // read after now, so that the beginning is never put too late
		e.Ago = ago + w.codec.offset.drift(ago)
	}
	w.buf = w.codec.append(w.buf[:0], now, e)
	w.err = w.out.record(w.buf)
}

// WatchStarvation records whenever this process does not get to run for a tick, until w is closed.
// That tells a stalled machine from a broken promise.
func (w *Writer) WatchStarvation() {
	w.ticking.Go(func() {
		for {
			from := clock.Now()
			select {
			case <-w.stop:
				return
			case <-time.After(TickEvery / 20):
			}
			if clock.Now().Sub(from) > TickEvery {
				w.AddSince(&Event{Kind: Starved}, from)
			}
		}
	})
}

func (w *Writer) tick() {
	ticker := time.NewTicker(TickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-w.stop:
			return
		case <-ticker.C:
			_ = w.measure() // without an answer the old bounds stand, and widen
			w.Add(&Event{Kind: Tick})
		}
	}
}

func (w *Writer) measure() error {
	o, err := w.reference.measure(w.now)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// Bounds that contradict the old ones show a clock that stood still, as a suspended machine's does.
	if old := w.codec.offset.advance(o.at); old.least <= o.most && o.least <= old.most {
		o.least, o.most = max(o.least, old.least), min(o.most, old.most)
	}
	w.codec.offset = o
	return nil
}

// Close ends the history. No call may be made after it.
func (w *Writer) Close() error {
	close(w.stop)
	w.ticking.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	err := errors.Join(w.err, w.out.close(w.err == nil))
	w.err = os.ErrClosed
	return err
}
