package check

import (
	"context"
	"errors"
	"maps"
	"slices"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

// A dealer gives each transaction to the Checker of its side of key zero. The workloads keep those that deadlock
// below it and the rest above, which is about half of the work each. While no transaction asks for or is granted
// anything on both sides, one side is never in the other's way. All that they share is the faults, the times
// of the scans for cycles, which calls a table has served, and how crowded it is.
type dealer struct {
	sides    []*side
	sideOf   map[history.TxnID]*[pageSize]uint8 // by page; from 1. It is never forgotten, at a byte a transaction
	open     map[callID]service
	nextScan clock.Time
	report   Report // counts the events
}

var errBothSides = errors.New("a transaction used keys on both sides of zero")

type callID struct {
	txn          history.TxnID
	call, source int
}

// A step is an event, or else an event or a grant on the other side.
type step struct {
	event   *history.Event
	foreign *history.Event
	served  service
}

type side struct {
	steps []step
	out   chan []step
}

// Steps are handed over in batches, as waking a goroutine is slow. One side may be a few seconds ahead.
const (
	batchSize = 4096
	batches   = 256
)

func newDealer(sides int) *dealer {
	d := &dealer{sideOf: map[history.TxnID]*[pageSize]uint8{}, open: map[callID]service{}, report: newReport()}
	for range sides {
		d.sides = append(d.sides, &side{out: make(chan []step, batches)})
	}
	return d
}

func (s *side) add(next step) {
	if s.steps = append(s.steps, next); len(s.steps) == batchSize {
		s.out <- s.steps
		s.steps = make([]step, 0, batchSize)
	}
}

func (d *dealer) dealAll(ctx context.Context, fill source) error {
	defer func() {
		for _, s := range d.sides {
			s.out <- s.steps
			close(s.out)
		}
	}()
	var w warmer
	for events := make([]*history.Event, 0, warmSize); ctx.Err() == nil; events = events[:0] {
		var err error
		if events, err = fill(events); err != nil || len(events) == 0 {
			return err
		}
		for _, e := range events {
			touch(&w, e)
		}
		for _, e := range events {
			if err := d.deal(e); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (d *dealer) deal(e *history.Event) error {
	if d.report.count(e); e.At.Earliest >= d.nextScan {
		d.nextScan = e.At.Earliest.Add(scanEvery)
		d.tellAll(&history.Event{Kind: history.Tick, At: e.At})
	}
	if e.Kind == history.End {
		maps.DeleteFunc(d.open, func(id callID, _ service) bool { return id.source == e.Source })
	}
	if e.Kind >= history.Stall || len(d.sides) == 1 {
		d.tellAll(e)
		return nil
	}
	page := d.sideOf[pageOf(e.Txn)]
	if page == nil {
		page = new([pageSize]uint8)
		d.sideOf[pageOf(e.Txn)] = page
	}
	own := &page[e.Txn.Seq%pageSize]
	if e.Kind == history.Ask {
		d.open[callID{e.Txn, e.Call, e.Source}] = service{table: e.Table, client: e.Txn.Client, asked: e.At.Earliest, first: *own == 0 && (e.Terms == nil || !e.Terms.Retry)}
		if *own == 0 {
			*own = firstSide(e)
		}
	}
	if *own == 0 {
		return nil // it has asked for nothing
	}
	if !staysOn(*own, e) {
		return errBothSides
	}
	if e.Kind == history.Ask || e.Kind == history.Answer || e.Kind == history.Released {
		d.sides[2-*own].add(step{foreign: e})
	}
	if d.sides[*own-1].add(step{event: e}); e.Kind == history.Answer {
		id := callID{e.Txn, e.Call, e.Source}
		if s, ok := d.open[id]; ok && e.Outcome == history.OK {
			s.answered = e.At.Earliest
			d.sides[2-*own].add(step{served: s})
		}
		delete(d.open, id)
	}
	return nil
}

func (d *dealer) tellAll(e *history.Event) {
	for _, s := range d.sides {
		s.add(step{event: e})
	}
}

func sideOf(key keyspace.Key) uint8 {
	head, _ := key.Word()
	return 1 + uint8(head>>63)
}

func firstSide(ask *history.Event) uint8 {
	switch {
	case len(ask.Keys) > 0:
		return sideOf(ask.Keys[0])
	case len(ask.Ranges) > 0:
		return sideOf(ask.Ranges[0].Lo)
	}
	return 1
}

func staysOn(side uint8, e *history.Event) bool {
	return !slices.ContainsFunc(e.Keys, func(key keyspace.Key) bool { return sideOf(key) != side }) &&
		!slices.ContainsFunc(e.Ranges, func(r keyspace.Range) bool { return sideOf(r.Lo) != side || sideOf(r.Hi) != side })
}
