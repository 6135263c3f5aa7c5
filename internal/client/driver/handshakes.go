package driver

import (
	"runtime"
	"sync"
)

// A process that lacks CPU is slow to finish its handshakes, and each of its clients takes that for a slow node. It dials again,
// and dials other nodes to ask where the shard is. With a thousand clients, hardly any handshake then ends before its timeout.
// So the clients of a process share one bound on their attempts with TLS. A dial beyond it is dropped, and the holder soon asks again.
var handshakes = tally{most: handshakesPerCore * max(runtime.GOMAXPROCS(0), 2)}

// handshakesPerCore is under a tenth of a second of work.
const handshakesPerCore = 64

// A tally counts the attempts that are under way, by address.
type tally struct {
	most int

	mu     sync.Mutex
	byAddr map[string]int
}

// add counts an attempt, unless there is no room for it and it can wait. It reports whether it did.
// For this no address counts more attempts than addr has, so a paused node, whose handshakes never end, cannot hide the others.
func (t *tally) add(addr string, canWait bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	own, counted := t.byAddr[addr], 0
	for _, others := range t.byAddr {
		counted += min(others, own)
	}
	if canWait && counted >= t.most {
		return false
	}
	if t.byAddr == nil {
		t.byAddr = map[string]int{}
	}
	t.byAddr[addr]++
	return true
}

func (t *tally) remove(addr string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byAddr[addr]--; t.byAddr[addr] == 0 {
		delete(t.byAddr, addr)
	}
}
