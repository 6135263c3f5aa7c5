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
package feeds

import "rowlock/internal/net/wire"

const (
	// pingEvery costs an idle node about half of what its lease does.
	pingEvery = wire.Patience
	// lateAfter is when a searcher that has not answered is passed over.
	lateAfter = pingEvery / 2
	// silentAfter is when a feed is dialled again.
	silentAfter = 2*pingEvery + lateAfter
)

// A Link is a connection that carries messages. One goroutine may send while another receives.
type Link interface {
	Queue(m interface{ MarshalVT() ([]byte, error) }) error
	Flush() error
	Receive(m interface{ UnmarshalVT([]byte) error }) error
	Close() error
}
