package history

import (
	"container/heap"
	"context"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"rowlock/internal/clock"
)

// A Merge reads the files of one run as one history, in order of At.Earliest. Each file is decoded by a goroutine of its own.
type Merge struct {
	Header Header
	Paths  []string // indexed by Event.Source

	roots   []string
	window  Window
	running context.Context
	listed  clock.Time // every file that has an event before this time is open
	heads   heads
	spent   []*head // those whose next events are yet to be fetched, as that may mean waiting

	open    context.Context
	close   func()
	readers sync.WaitGroup
}

type head struct {
	at      clock.Time // of the first event
	source  int
	events  batch
	batches chan batch
}

// heads is a heap.
type heads []*head

func (h heads) Len() int      { return len(h) }
func (h heads) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *heads) Push(x any)   { *h = append(*h, x.(*head)) }

func (h heads) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].source < h[j].source
}

func (h *heads) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// Open reads the finished histories at the given paths, and in the folders among them.
func Open(paths ...string) (*Merge, error) { return OpenWindow(Window{}, paths...) }

// A Window is a part of a history, by the reference clock. A To of zero is its end.
type Window struct{ From, To clock.Time }

// OpenWindow is Open for the events in w, and for the faults and ends of files before it.
func OpenWindow(w Window, paths ...string) (*Merge, error) {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	return follow(over, w, paths)
}

// Follow is Open for histories that this machine is still writing, against ThisMachine. There must be one already.
// It expects more files, and more of the unsealed ones, until running ends.
func Follow(running context.Context, paths ...string) (*Merge, error) {
	return follow(running, Window{}, paths)
}

func follow(writing context.Context, w Window, paths []string) (*Merge, error) {
	m := &Merge{roots: paths, window: w}
	open, closeAll := context.WithCancel(context.Background())
	running, stop := context.WithCancel(writing)
	m.running, m.open, m.close = running, open, func() { stop(); closeAll() }
	err := m.list()
	if err == nil && len(m.Paths) == 0 {
		err = fmt.Errorf("no file ending in %s in %s", Suffix, strings.Join(paths, ", "))
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Merge) list() (err error) {
	m.listed = math.MaxInt64
	if m.running.Err() == nil {
		if m.listed, err = machineTime(); err != nil {
			return err
		}
		m.listed = m.listed.Add(-time.Second) // room for the bounds on a new file's first events
	}
	for _, root := range m.roots {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, Suffix) || slices.Contains(m.Paths, path) {
				return err
			}
			return m.add(path)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Merge) add(path string) error {
	r, err := openReader(m.running, path, len(m.Paths))
	if err != nil {
		return err
	}
	r.window = m.window
	if len(m.Paths) == 0 {
		m.Header = r.header
	}
	h := &head{source: r.source, batches: make(chan batch, 1)}
	m.Paths, m.spent = append(m.Paths, path), append(m.spent, h)
	m.readers.Go(func() { r.stream(m.open, h.batches) })
	if !reflect.DeepEqual(r.header, m.Header) {
		return fmt.Errorf("%s (%+v) and %s (%+v) are not of one run", m.Paths[0], m.Header, path, r.header)
	}
	return nil
}

// Next returns the next event, which the caller may keep, or nil after the last.
func (m *Merge) Next() (*Event, error) {
	for {
		for _, h := range m.spent {
			h.events = <-h.batches
			h.at = h.events[0].at
			heap.Push(&m.heads, h)
		}
		m.spent = m.spent[:0]
		if len(m.heads) > 0 && m.heads[0].at <= m.listed {
			return m.take(), nil
		}
		if m.listed == math.MaxInt64 {
			return nil, nil
		}
		time.Sleep(pollEvery)
		if err := m.list(); err != nil {
			return nil, err
		}
	}
}

func (m *Merge) take() *Event {
	h := m.heads[0]
	e := h.events[0]
	h.events = h.events[1:]
	if len(h.events) > 0 {
		h.at = h.events[0].at
		heap.Fix(&m.heads, 0)
	} else if heap.Pop(&m.heads); !e.last {
		m.spent = append(m.spent, h)
	}
	return e.event
}

// Close closes the files that have not been read to their end.
func (m *Merge) Close() {
	m.close()
	m.readers.Wait()
	m.heads, m.spent = nil, nil
}
