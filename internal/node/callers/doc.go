// Package callers accepts every connection to a node, and keeps callers from harming one another. It has one rule:
// what a connection costs is charged to whoever it belongs to, from its first byte.
//
//	accept --> a stranger: 16 KiB and 5 s --+--> a link  --> package server
//	           to show a certificate        +--> HTTP    --> a Charge for each request
//	                                        +--> etcd, for nodes alone
//
// A stranger is known by its address. After the handshake a caller is known by the role and name in its certificate,
// or on a node without TLS still by its address.
//
// In HTTP/2 two kinds of request do not go wholly through net/http: the frames of a stream (see [Bypass]), and the Begins that a surge has no place for.
//
// # Memory
//
// Strangers, links and HTTP each have a pool of bytes, in which a connection also pays for its file. A charge is one of two kinds.
//
// It is revocable while the node waits for the caller: a handshake or a request that is unfinished, an answer that is
// unread, a connection that is idle. Such a charge is always granted. If the pool is full, the node closes connections of the
// caller that has the most revocable bytes, first those that have kept the most bytes waiting for the longest. Closing a connection
// costs no lock, since leases outlast it. And an honest request keeps the node waiting for microseconds, so a faulty program
// is told apart even from those that share its certificate and its address. A caller that is being refused calls can have those that it has counted too.
//
// It is reserved while the caller waits for the node, or relies on it: an open transaction, a call that waits for a lock,
// a link that is in use. That cannot be taken back, so it can be refused. Each kind of reservation stops at a ceiling, and a little sooner
// for a caller, and for a connection, that already has much of it. So one caller may use nearly all, and yet another finds room.
// If another's calls outgrow that, they are not refused but stay revocable. Requests that lie behind others on their connection are
// taken out of its socket, and kept unparsed in the room for calls, so that the caller's library need not hold back its renewals.
// Those that wait for a turn count against nobody while they would fit there. If a caller must pay all the same, the connections on which its leases wait for the node go last.
//
// To keep a transaction alive, or to release it, takes only a revocable charge, and an eighth of the pool cannot
// be reserved. So there is always room for both, whatever anyone else does.
//
// # CPU
//
// Handshakes take turns, by address, on a quarter of the cores, or half of the only one. Links are read in turns, which are shared
// out by the time that they take: first among callers, and then among each caller's links (see transport.Share).
// So a link that floods waits for itself.
//
// Requests to the public API take turns too, which go to the caller and the connection that have had the least.
// One that has made a smaller caller wait long gets only half of them for a while.
// Besides, a caller may take 200 steps a second that lock nothing:
// a request that is not about locks, a needless frame, and on a connection that finishes few of its requests, one that it gives up,
// or piles on unfinished ones after the caller has been cut off for that. A connection that takes more steps is not refused,
// but read more slowly. The caller's other connections are not held up.
package callers
