package history

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"rowlock/internal/clock"
)

// An Index lets the files of a finished run be read from any time.
type Index struct {
	Header Header
	paths  []string
	marks  [][]mark // of each file, about one a second
}

// A mark is all that a reader needs to go on from the middle of a file.
type mark struct {
	at    int64
	codec codec
	last  Instant
}

// NewIndex reads m's files through, all at once, and closes m.
// It shows each file's events to a function that watch returns, which may keep none of them.
func NewIndex(ctx context.Context, m *Merge, watch func() func(*Event)) (*Index, error) {
	m.Close()
	x := &Index{Header: m.Header, paths: m.Paths, marks: make([][]mark, len(m.Paths))}
	errs := make([]error, len(x.paths))
	var reading sync.WaitGroup
	for source, path := range x.paths {
		see := watch()
		reading.Go(func() {
			r, err := openReader(m.running, path, source)
			if errs[source] = err; err == nil {
				defer r.file.Close()
				x.marks[source] = r.survey(ctx, see)
			}
		})
	}
	reading.Wait()
	return x, errors.Join(append(errs, ctx.Err())...)
}

// survey leaves no mark after a Stall, so that whoever begins in the middle still learns of every fault.
func (r *reader) survey(ctx context.Context, see func(*Event)) (marks []mark) {
	for e, due := new(Event), clock.Time(math.MinInt64); e.Kind != End; see(e) {
		*e = Event{Keys: e.Keys[:0]}
		switch r.decode(e); {
		case e.Kind == Stall:
			due = math.MaxInt64
		case e.Kind == End || e.At.Earliest < due:
		case ctx.Err() != nil:
			return nil
		default:
			m := mark{r.at - int64(r.in.Buffered()), r.codec, r.last}
			m.codec.clients = slices.Clone(m.codec.clients)
			marks, due = append(marks, m), e.At.Earliest.Add(time.Second)
		}
	}
	return marks
}

// Open returns a Merge that yields every event from a time on. Before them come a few earlier ones,
// among which are all the faults and the End of each file that is over.
func (x *Index) Open(from clock.Time) (*Merge, error) {
	m := newMerge(finished(), nil)
	m.listed = math.MaxInt64
	for source, marks := range x.marks {
		r, err := openReader(m.running, x.paths[source], source)
		if err != nil {
			m.Close()
			return nil, err
		}
		if i := sort.Search(len(marks), func(i int) bool { return marks[i].last.Earliest >= from }); i > 0 {
			r.at, r.codec, r.last = marks[i-1].at, marks[i-1].codec, marks[i-1].last
			r.codec.clients = slices.Clone(r.codec.clients)
			r.in.Reset(r)
		}
		m.start(x.paths[source], r)
	}
	return m, nil
}
