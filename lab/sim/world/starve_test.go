//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
)

// overload keeps the owner of a table short of time for probes: every 2 ms, a call begins to wait there for 100 readers.
func (d *bed) overload(table int) {
	for range 100 {
		d.begin(d.anyClient()).lock(table, keyspace.Shared, 0, func(error) {})
	}
	var arrive func()
	arrive = func() {
		t := d.begin(d.anyClient())
		t.lock(table+64, keyspace.Shared, 0, func(error) {
			t.lock(table, keyspace.Exclusive, 0, func(error) {})
			d.After(10*time.Millisecond, t.release)
		})
		d.After(2*time.Millisecond, arrive)
	}
	d.After(10*time.Millisecond, arrive)
}

// A reader comes every 2 ms and stays for 200. Each holds a lock elsewhere, so it goes first.
func TestAWriterGetsThroughReadersThatGoFirst(t *testing.T) {
	const table, elsewhere = 0, 1
	d := newBed(1, time.Millisecond)
	d.overload(table + 64)
	var writing, written bool
	var passed int
	var read func()
	read = func() {
		reader, heldUp, key, later := d.begin(d.anyClient()), d.begin(d.anyClient()), int(d.seq), writing
		reader.lock(elsewhere, keyspace.Exclusive, key, func(error) {
			reader.lock(table, keyspace.Shared, 0, func(error) {
				d.After(200*time.Millisecond, reader.release)
				if later && !written {
					passed++
				}
			})
		})
		heldUp.lock(elsewhere, keyspace.Shared, 0, func(error) {
			d.After(30*time.Millisecond, func() { heldUp.lock(elsewhere, keyspace.Exclusive, key, func(error) { heldUp.release() }) })
		})
		d.After(2*time.Millisecond, read)
	}
	read()
	d.run(300 * time.Millisecond)
	writing = true
	d.begin(d.anyClient()).lock(table, keyspace.Exclusive, 0, func(err error) { written = must(true, err) })
	for end := d.Now + 5*time.Second; !written && d.Now < end; {
		d.Step()
	}
	if !written || passed == 0 || passed > 64 {
		t.Fatalf("the writer was passed %d times, and granted: %t", passed, written)
	}
}
