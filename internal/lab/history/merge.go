package history

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"rowlock/internal/clock"
)

// A Merge reads the files of one run as one history, in order of At.Earliest.
type Merge struct {
	Header Header
	Paths  []string // indexed by Event.Source

	roots   []string
	running context.Context
	listed  clock.Time // every file that has an event before this time is open
	heads   []head
}

type head struct {
	*reader
	event *Event // nil until it is needed, as reading it may mean waiting
}

// Open reads the finished histories at the given paths, and in the folders among them.
func Open(paths ...string) (*Merge, error) {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	return Follow(over, paths...)
}

// Follow is Open for histories that this machine is still writing, against ThisMachine. There must be one already.
// It expects more files, and more of the unsealed ones, until running ends.
func Follow(running context.Context, paths ...string) (*Merge, error) {
	m := &Merge{roots: paths, running: running}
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
			return m.open(path)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Merge) open(path string) error {
	r, err := openReader(m.running, path, len(m.Paths))
	if err != nil {
		return err
	}
	if len(m.Paths) == 0 {
		m.Header = r.header
	}
	m.Paths, m.heads = append(m.Paths, path), append(m.heads, head{reader: r})
	if !reflect.DeepEqual(r.header, m.Header) {
		return fmt.Errorf("%s (%+v) and %s (%+v) are not of one run", m.Paths[0], m.Header, path, r.header)
	}
	return nil
}

// Next returns the next event, which the caller may keep, or nil after the last.
func (m *Merge) Next() (*Event, error) {
	for {
		i := m.earliest()
		if i >= 0 && m.heads[i].event.At.Earliest <= m.listed {
			return m.take(i), nil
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

func (m *Merge) earliest() int {
	best := -1
	for i := range m.heads {
		h := &m.heads[i]
		if h.event == nil {
			h.event = h.next()
		}
		if best < 0 || h.event.At.Earliest < m.heads[best].event.At.Earliest {
			best = i
		}
	}
	return best
}

func (m *Merge) take(i int) *Event {
	e := m.heads[i].event
	m.heads[i].event = nil
	if e.Kind == End {
		_ = m.heads[i].file.Close()
		m.heads = slices.Delete(m.heads, i, i+1)
	}
	return e
}

// Close closes the files that have not been read to their end.
func (m *Merge) Close() {
	for _, h := range m.heads {
		_ = h.file.Close()
	}
	m.heads = nil
}
