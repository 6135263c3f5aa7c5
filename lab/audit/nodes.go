//go:build unix

package main

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

// watchNodes records whenever a node takes no connection, until the function that it returns is called.
// Clients' records do not show a node that dies unasked, because its shards fail over.
func (r *recorder) watchNodes(addrs []string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, addr := range addrs {
		all.Go(func() {
			// That is often enough to see a node that `rowlock up` starts again.
			for ; ctx.Err() == nil; time.Sleep(50 * ms) {
				e := &event{Op: "node", From: now(), Note: addr}
				if conn, err := net.DialTimeout("tcp", addr, 500*ms); err != nil {
					e.Err = err.Error()
				} else {
					conn.Close()
				}
				e.To = now()
				r.write(e)
			}
		})
	}
	return func() { cancel(); all.Wait() }
}

// judgeNodes requires that a node is down only during a fault that names it. The port of a process that has ended
// refuses, and a lost machine answers nobody. So a dial that timed out while another got through was held up on its way.
func (j *court) judgeNodes(dials []*event) {
	for _, e := range dials {
		up := e.Err == "" || during(j.faults, e.From, e.To, func(f *event) bool { return slices.Contains(f.Down, e.Note) })
		gotThrough := func(o *event) bool {
			return strings.HasSuffix(e.Err, "timeout") && o.Note == e.Note && o.Err == "" && e.From < o.From && o.To < e.To
		}
		timedOut := e.To-e.From >= 500*ms
		j.excusable("no node dies unasked", up, !up && timedOut && (j.stalled(e.From, e.To, 300*ms) || slices.ContainsFunc(dials, gotThrough)), e)
	}
}
