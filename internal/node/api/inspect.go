package api

import (
	"context"
	"time"
)

// The answers below are put together from many instants, since no node stops to give one.
// Their durations are in milliseconds.

// A Txn is a transaction, as the owners that were asked know it.
type Txn struct {
	ID     string  `json:"id"`
	Label  string  `json:"label"`
	Client string  `json:"client"`  // the address that it is connected from; empty while it is not
	AgeMs  float64 `json:"age_ms"`  // since its first call to them
	IdleMs float64 `json:"idle_ms"` // since its last call to them ended
}

// A Key is shown in two ways.
type Key struct {
	Text string `json:"text"` // a number, or quoted and cut short
	Hex  string `json:"hex"`  // its first 64 bytes
}

// A Range is the keys from Lo to Hi. They are the same for a single key.
type Range struct {
	Lo Key `json:"lo"`
	Hi Key `json:"hi"`
}

func (r Range) String() string {
	if r.Lo == r.Hi {
		return r.Lo.Text
	}
	return "[" + r.Lo.Text + ", " + r.Hi.Text + "]"
}

// A HeldRange is a range in a Holding.
type HeldRange struct {
	Range
	Mode      string `json:"mode"`
	Coarsened bool   `json:"coarsened"`
}

// A Holding is what one transaction holds in one table of one shard. In a sharded table, holdings with ranges or many keys are added up.
type Holding struct {
	Txn         Txn         `json:"txn"`
	Node        string      `json:"node"`
	Shard       int         `json:"shard"`
	Shards      int         `json:"shards,omitempty"` // that it is the sum of; Node and Shard then name one of those
	Table       string      `json:"table"`
	KeyShare    int         `json:"key_share"` // exact keys, each under its strongest mode
	Shared      int         `json:"shared"`
	Increment   int         `json:"increment"` // also those that are shared too
	NoKeyUpdate int         `json:"no_key_update"`
	Exclusive   int         `json:"exclusive"`
	Sample      []Key       `json:"sample"` // at most 32 of those
	Ranges      []HeldRange `json:"ranges"` // at most 16
	Bounds      Range       `json:"bounds"`
	Locked      int64       `json:"locked"`  // keys so far, with those folded into ranges
	Entries     int         `json:"entries"` // retained; a range is 2
	Bytes       int64       `json:"bytes"`
	Coarsening  *Coarsening `json:"coarsening,omitempty"` // if it has a coarsened range
}

// A Coarsening says when and why a holding was last coarsened.
type Coarsening struct {
	AgoMs   float64 `json:"ago_ms"`
	Cause   string  `json:"cause"`   // budget, run, memory or call
	Because string  `json:"because"` // the same in words
	Waiting int     `json:"waiting"` // calls, for its coarsened ranges, of those that the query selects
}

// A Wait is a waiting call, and one transaction that it waits for.
type Wait struct {
	Waiter   Txn     `json:"waiter"`
	Blocker  Txn     `json:"blocker"`
	Node     string  `json:"node"`
	Table    string  `json:"table"`
	Mode     string  `json:"mode"`
	Keys     Range   `json:"keys"` // where the two meet
	WaitedMs float64 `json:"waited_ms"`
	Gap      bool    `json:"gap"`    // it waits only because of a coarsened range
	Queued   bool    `json:"queued"` // the blocker is only ahead of it in a queue
	// Outside means that it has yet to be admitted to the table. Blocker is empty, and Keys is around all that it asks for.
	Outside bool `json:"outside"`
}

// Coverage says what an answer about the whole cluster leaves out.
type Coverage struct {
	Unanswered []string `json:"unanswered"`      // names of nodes
	Unfinished []string `json:"unfinished"`      // those that were too busy to look at everything, and told what they saw
	Moved      []string `json:"moved,omitempty"` // those that gave up a shard, or had yet to open one, while the question was out
}

// LeftOut returns c, from any answer that has one.
func (c Coverage) LeftOut() Coverage { return c }

// Locks is who holds what, and who waits for it.
type Locks struct {
	Coverage
	Held         []Holding `json:"held"`    // oldest or largest first
	Waiting      []Wait    `json:"waiting"` // longest first
	TotalHeld    int       `json:"total_held"`
	TotalWaiting int       `json:"total_waiting"`
}

// Waits is the blocking chains, the one that holds up the most calls first.
type Waits struct {
	Coverage
	Links        []ChainEntry `json:"links"` // each root, and then depth first those who wait for it
	TotalWaiting int          `json:"total_waiting"`
	MoreChains   int          `json:"more_chains"` // known, but past the limit

	// The calls that wait to be admitted to a table are in no chain. They count in TotalWaiting too.
	Outside      []Wait `json:"outside"` // the longest few
	TotalOutside int    `json:"total_outside"`

	Yields []Yield `json:"yields"` // of the last ten minutes, the latest first. Each node remembers 64

	Past *Past `json:"past,omitempty"` // in an overview, or in place of all the rest if the query has a Past
}

// A Yield tells of a transaction that let go of its locks, because it waited for something long while another waited for it.
type Yield struct {
	At     time.Time `json:"at"`
	AgoMs  float64   `json:"ago_ms"`
	Node   string    `json:"node"`
	HeldUp Step      `json:"held_up"` // the other's wait, whose Holder is the one that yielded
	// Stuck is that one's own wait, in Shard. The node has checked its Waiter and Label, and the rest is its client's word.
	// Its Holder is empty if the shard did not answer.
	Stuck Step `json:"stuck"`
	Shard int  `json:"shard"`
}

// A ChainEntry is one transaction's place in a chain.
type ChainEntry struct {
	Depth   int   `json:"depth"` // 0 for a root
	Txn     Txn   `json:"txn"`
	Wait    *Wait `json:"wait"`    // for the link above it; nil for a root
	Behind  int   `json:"behind"`  // calls that it holds up, directly or not
	Yielded int   `json:"yielded"` // transactions that wait for it holding nothing
	Omitted int   `json:"omitted"` // calls that wait for it directly, and are not listed
	Repeat  bool  `json:"repeat"`  // it has been listed before, with its waiters
	// A root normally waits for nobody. These mark one that seems to be on a cycle,
	// and one that may be waiting after all: its chain was too long to follow, or a node gave no full answer.
	Cycle  bool `json:"cycle"`
	Unsure bool `json:"unsure"`
}

// Deadlocks lists those that were broken, the latest first. Each node remembers 64.
type Deadlocks struct {
	Coverage
	Deadlocks []Deadlock `json:"deadlocks"`
}

// A Deadlock is a cycle that was broken.
type Deadlock struct {
	At     time.Time `json:"at"`
	AgoMs  float64   `json:"ago_ms"`
	Node   string    `json:"node"`
	Length int       `json:"length"`
	Cycle  []Step    `json:"cycle"` // the victim's first; of a long cycle, only some
}

// A Step is one wait of a cycle, or of a yield.
type Step struct {
	Waiter string `json:"waiter"`
	Label  string `json:"label"` // the waiter's
	Holder string `json:"holder"`
	Table  string `json:"table"`
	Mode   string `json:"mode"`
	Keys   Range  `json:"keys"`
}

// Top is the most contended keys, and the largest transactions.
type Top struct {
	Coverage
	Keys []HotKey `json:"keys"`
	Txns []BigTxn `json:"txns"`
}

// A HotKey is a key, or the span of one holder's ranges, that calls wait for.
type HotKey struct {
	Node    string `json:"node"`
	Table   string `json:"table"`
	Keys    Range  `json:"keys"`
	Waiting int    `json:"waiting"` // calls, now
	Recent  int    `json:"recent"`  // calls that began to wait in the last 10 s; estimated past 320 a second and node
}

// A BigTxn adds up a transaction's holdings.
type BigTxn struct {
	Txn     Txn    `json:"txn"`
	Table   string `json:"table"` // where it has locked the most
	Locked  int64  `json:"locked"`
	Entries int    `json:"entries"`
	Bytes   int64  `json:"bytes"`
}

// Locks asks the node at addr about the whole cluster, as do the next three.
func (c Client) Locks(ctx context.Context, addr string, q Query) (Locks, error) {
	return get[Locks](ctx, c, addr, "/v1/locks?"+q.Encode())
}

// Waits follows the calls that q selects to the roots of their chains.
func (c Client) Waits(ctx context.Context, addr string, q Query) (Waits, error) {
	return get[Waits](ctx, c, addr, "/v1/waits?"+q.Encode())
}

// Deadlocks lists those with a step that q selects.
func (c Client) Deadlocks(ctx context.Context, addr string, q Query) (Deadlocks, error) {
	return get[Deadlocks](ctx, c, addr, "/v1/deadlocks?"+q.Encode())
}

// Top ranks what q selects.
func (c Client) Top(ctx context.Context, addr string, q Query) (Top, error) {
	return get[Top](ctx, c, addr, "/v1/top?"+q.Encode())
}

// A Kill asks to end a transaction.
type Kill struct {
	Txn    string `json:"txn"`
	Reason string `json:"reason"` // for its client's error
}

// Killed is the outcome of a Kill.
type Killed struct {
	Unanswered []string `json:"unanswered"` // the owners of shards that no node served, where it may still have locks
	Found      []string `json:"found"`      // the nodes where it had locks or calls
	Remaining  []string `json:"remaining"`  // those where it still has
	TookMs     float64  `json:"took_ms"`
}

// Kill ends a transaction throughout the cluster, and returns once its locks are gone.
func (c Client) Kill(ctx context.Context, addr string, k Kill) (Killed, error) {
	return post[Killed](ctx, c, addr, "/v1/kill", k)
}
