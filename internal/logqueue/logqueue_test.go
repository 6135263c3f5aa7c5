package logqueue

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledLogHoldsUpOneLineBrieflyAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, kept, dropped = 1024, mostBytes / 1024, 7
		log, out := io.Pipe()
		w, reported, began := New(out), make(chan int), time.Now()
		w.OnDrop(func(n int) { reported <- n })
		for i := range kept + dropped {
			fmt.Fprintf(w, "%*d", length, i)
		}
		if took := time.Since(began); took != patience {
			t.Errorf("logging took %v", took)
		}
		line := make([]byte, length)
		for i := range kept {
			if _, err := io.ReadFull(log, line); err != nil || string(line) != fmt.Sprintf("%*d", length, i) {
				t.Fatalf("line %d is %q: %v", i, line, err)
			}
		}
		if n := <-reported; n != dropped {
			t.Errorf("it reported %d dropped lines, not %d", n, dropped)
		}
	})
}
