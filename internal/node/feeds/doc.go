// Package feeds gives the search for deadlocks its connections and its clock.
//
//	an owner's [Reporter] ── reports, pings ──► the [Searcher] of each node that grants leases
//	                      ◄── orders, pongs ───
//
// # Rules
//
//  1. A searcher dials every owner, as it does to grant leases, but on a connection of its own. So a storm of waits delays no lease.
//  2. An owner's first searcher is the one with the lowest address that answers its pings in time. Owners thus agree without a word,
//     and pass over one that is paused.
//  3. A searcher that hears no ping dials again: directly, and soon through each of the other searchers. So a cycle is found
//     although no one of them has a route to all its owners.
//  4. A feed that ends takes its edges with it, and the next one begins with all that stand.
//  5. Where there are several searchers, a feed with nothing to report pings only now and then. The lease link between the same
//     two nodes shows meanwhile that their route is sound, and rule 3 applies as soon as that falls silent.
package feeds

import (
	"rowlock/internal/core/lease"
	"rowlock/internal/net/wire"
)

const (
	// pingEvery costs an idle node about half of what its lease does.
	pingEvery = wire.Patience
	// lateAfter is when a searcher that has not answered is passed over.
	lateAfter = pingEvery / 2
	// silentAfter is when a feed is dialled again.
	silentAfter = 2*pingEvery + lateAfter

	// idlePingEvery takes the place of pingEvery under rule 5. It finds a connection that has died alone, which hides nothing from the other searchers.
	idlePingEvery = 15 * pingEvery
	// severalSearchers is how many rule 5 takes.
	severalSearchers = 3
	// vouchesFor is how long after its last message a lease link spares an owner its pings.
	vouchesFor = 2*lease.Slowest + lateAfter

	// A searcher may give up so many silent feeds at once, and so many a second. The same goes for dials through the others.
	// If far more are silent, it is the searcher that is slow, and their handshakes would keep it so.
	doubtsAtOnce, doubtsPerSecond = 64, 32
	// It dials so many directly. In a new cluster of a thousand owners that takes six seconds, and leaves it time to grant their leases.
	// Only the first searcher dials all new owners at once, so that their cycles are found meanwhile.
	dialsAtOnce, dialsPerSecond = 256, 128
)

// A Link is a connection that carries messages. One goroutine may send while another receives.
type Link interface {
	Queue(m interface{ MarshalVT() ([]byte, error) }) error
	Flush() error
	Receive(m interface{ UnmarshalVT([]byte) error }) error
	Close() error
}
