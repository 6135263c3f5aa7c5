//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/keyspace"
	"rowlock/internal/next/deadlock"
)

// The clients run for 3 ms in every 33, as on a machine with far more work than cores.
func TestAStarvedClientSpendsLessOnAChainAndStillHearsOfItsRing(t *testing.T) {
	t.Parallel()
	const n = 1000
	d := newBed(1, time.Millisecond)
	clients, members := d.Clients[:2], make([]*txn, n)
	starve := func(length time.Duration) {
		for end := d.Now + length; d.Now < end; d.run(33 * time.Millisecond) {
			for _, c := range clients {
				d.Pause(&c.Process, 30*time.Millisecond)
			}
		}
	}
	victims := 0
	waitForNext := func(i int) {
		members[i].lock((i+1)%n, keyspace.Exclusive, 0, func(err error) {
			if errors.Is(err, deadlock.Err) {
				victims++
			} else if err != nil {
				t.Error(err)
			}
		})
	}
	for i := range members {
		members[i] = d.begin(clients[i%2])
		members[i].lock(i, keyspace.Exclusive, 0, func(error) {})
	}
	d.run(time.Second)
	for i := range n - 1 {
		waitForNext(i)
	}
	messagesIn := func(run func(time.Duration)) int {
		run(2 * time.Second)
		before := d.messages
		run(3 * time.Second)
		return d.messages - before
	}
	usual, starved := messagesIn(d.run), messagesIn(starve)
	t.Logf("%d messages, and %d when starved", usual, starved)
	if starved > usual/3 {
		t.Error("that is too many")
	}
	waitForNext(n - 1)
	starve(2 * time.Second)
	if victims != 1 {
		t.Errorf("%d victims after 2 s", victims)
	}
}
