package transport

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// YieldEvery is how often work that keeps a core busy should let other goroutines run. Go would preempt it only after 10 ms,
// and mostly while it holds a mutex.
const YieldEvery = time.Millisecond

// YieldToNetwork is runtime.Gosched for work that may be keeping every core busy. Go looks at the network promptly only when a core
// has nothing to run, and otherwise leaves those that a message has woken at the back of its longest queue. On one core that has
// taken longer than a lease. This returns once the core has run out of other work and looked, and so it leaves no time unused.
func YieldToNetwork() {
	wakeUp.Lock()
	defer wakeUp.Unlock()
	if wakeUp.in == nil {
		in, out, err := os.Pipe()
		if err != nil {
			runtime.Gosched()
			return
		}
		wakeUp.in, wakeUp.out = in, out
	}
	raw, _ := wakeUp.in.SyscallConn() // it fails only for a nil file
	var one [1]byte
	written := 0
	_ = raw.Read(func(uintptr) (done bool) {
		if written > 0 {
			return true
		}
		written, _ = wakeUp.out.Write(one[:])
		return written == 0
	})
	_, _ = wakeUp.in.Read(one[:written])
}

// wakeUp is a pipe through which a goroutine sends itself a message. Like the scheduler, it is the whole process's.
var wakeUp struct {
	sync.Mutex
	in, out *os.File
}
