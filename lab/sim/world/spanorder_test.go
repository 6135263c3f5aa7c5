//go:build unix

package world

import (
	"slices"
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// mostPasses has 60 callers lock so many rows in each call, each row in a table of its own.
// It returns how many younger calls that conflict with one were granted before it.
func mostPasses(rows, each int) (most int) {
	type waiting struct {
		rows   []int
		began  time.Duration
		passed int
	}
	d, open := newBed(1, time.Millisecond), map[*waiting]bool{}
	var loop func(*Client)
	loop = func(client *Client) {
		x, call, w := d.begin(client), new(holder.Call), &waiting{rows: d.Rand.Perm(rows)[:each], began: d.Now}
		open[w] = true
		var requests []holder.Request
		for _, row := range w.rows {
			requests = append(requests, exclusively(keyspace.Table(row), consecutive(1, 1)))
		}
		x.start(call, call.SetLockAll(64, requests), func(err error) {
			delete(open, must(w, err))
			for o := range open {
				if o.began < w.began && slices.ContainsFunc(o.rows, func(row int) bool { return slices.Contains(w.rows, row) }) {
					o.passed++
					most = max(most, o.passed)
				}
			}
			client.After(time.Millisecond, func() { x.release(); loop(client) })
		})
	}
	for i := range 60 {
		loop(d.Clients[i%len(d.Clients)])
	}
	d.run(10 * time.Second)
	return most
}

func TestACallThatSpansShardsIsPassedAtMost64Times(t *testing.T) {
	t.Parallel()
	for rows, each := range map[int]int{4: 2, 8: 3, 16: 4, 40: 3} {
		if passes := mostPasses(rows, each); passes > 64 {
			t.Errorf("a call for %d rows of %d was passed %d times", each, rows, passes)
		}
	}
}
