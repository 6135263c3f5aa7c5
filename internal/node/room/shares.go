package room

import (
	"cmp"
	"syscall"
)

// DefaultPerHost is how many links, and how many HTTP connections, one host may have to a node.
const DefaultPerHost = 10_000

// Shares divide the files that a process may open, so that no flood leaves etcd or a hand-over without one.
type Shares struct {
	Links, HTTP Limits
	Handshakes  Limits // for clients' port, and again for etcd's two together
}

// Share takes the limit for one host, or 0 for the default. No host gets over three quarters of a room.
func Share(perHost int) Shares {
	files := syscall.Rlimit{Cur: 1 << 10}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // Go has raised it as far as it may
	share := func(part uint64, most int) Limits {
		total := int(min(files.Cur/part, uint64(most)))
		return Limits{min(cmp.Or(perHost, DefaultPerHost), total*3/4), total}
	}
	shares := Shares{Links: share(2, 1<<20), HTTP: share(4, 1<<15), Handshakes: share(12, 1<<12)}
	shares.Handshakes.PerHost = shares.Handshakes.Total * 3 / 4
	return shares
}
