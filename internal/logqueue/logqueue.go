// Package logqueue keeps a log that has stalled from stalling the node.
//
// A log is a file on some disk, or a pipe to some collector, and a write to either can block for any time. Whoever logs may be
// the only one to move shards, or may hold a mutex. So lines are written by a goroutine of their own, and dropped when too many wait.
package logqueue

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// patience is how long a line is waited for, so that a working log has it even if the process ends right afterwards.
	patience = 20 * time.Millisecond
	// mostBytes is some thousands of lines.
	mostBytes = 1 << 20
	// flushWithin holds up only a process that is ending.
	flushWithin = time.Second
)

// Stderr is the process's standard error.
var Stderr = New(os.Stderr)

// A Writer takes one line in each Write, and is safe for concurrent use.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	lines   [][]byte
	size    int           // of those, and of the one that is being written
	emptied chan struct{} // nil while nothing is to be written
	dropped int
	report  func(dropped int)
}

// New returns a Writer that passes lines on to out, in order.
func New(out io.Writer) *Writer { return &Writer{out: out} }

// OnDrop has report told how many lines were dropped, once the log has caught up. It may write to w.
func (w *Writer) OnDrop(report func(dropped int)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.report = report
}

// Write never fails, and does not wait at all behind another line.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.size >= mostBytes {
		w.dropped++
	} else {
		w.lines, w.size = append(w.lines, bytes.Clone(line)), w.size+len(line)
	}
	idle := w.emptied == nil
	if idle {
		w.emptied = make(chan struct{})
		go w.drain()
	}
	w.mu.Unlock()
	if idle {
		w.await(patience)
	}
	return len(line), nil
}

// Sync gives the lines that wait a last chance.
func (w *Writer) Sync() error {
	w.await(flushWithin)
	return nil
}

func (w *Writer) await(within time.Duration) {
	w.mu.Lock()
	emptied := w.emptied
	w.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(within):
		}
	}
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.lines[0], w.lines = nil, w.lines[1:]
		w.mu.Unlock()
		_, _ = w.out.Write(line) // there is nowhere to report a failure
		w.mu.Lock()
		w.size -= len(line)
	}
	close(w.emptied)
	if w.dropped > 0 && w.report != nil {
		go w.report(w.dropped)
	}
	w.emptied, w.dropped = nil, 0
}
