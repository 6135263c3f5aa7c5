package traffic

import (
	"net"
	"os"
	"time"

	"rowlock/internal/clock"
	"rowlock/lab/history"
)

// seeNode records whether a node takes a connection. No call would show one that ends by itself, since its shards fail over.
func (a *auditor) seeNode(addr string) {
	// That is often enough to see a node which its supervisor starts again.
	const every, patience = 50 * ms, 500 * ms
	began, played := clock.Now(), history.Event{Kind: history.Played, Note: "node is up"}
	conn, err := net.DialTimeout("tcp", addr, patience)
	if os.IsTimeout(err) { // one packet can be lost on the way to a node that is well
		conn, err = net.DialTimeout("tcp", addr, patience)
	}
	if err == nil {
		conn.Close()
	} else {
		played.Details = &history.Details{Error: err.Error(), Via: addr}
	}
	a.out.AddSince(&played, began)
	time.Sleep(every)
}
