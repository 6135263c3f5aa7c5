package api

import "context"

// Parts says what a Report should have, one letter for each.
type Parts string

// The parts of a Report.
const (
	LocksPart     Parts = "l"
	BlockersPart  Parts = "b"
	DeadlocksPart Parts = "d"
	TopPart       Parts = "t"
	YieldsPart    Parts = "y"
	PastPart      Parts = "p"
)

// A Report is one node's share of an answer about the whole cluster. Its size is bounded, whatever the node holds.
type Report struct {
	Locks        Locks     `json:"locks"`
	Blockers     []Blocker `json:"blockers"`
	Cut          bool      `json:"cut"`              // Blockers leaves out some waits
	Unfinished   bool      `json:"unfinished"`       // the node ran out of time
	Staged       []int     `json:"staged,omitempty"` // shards that it has left out, since they were still moving in
	Shown        []int     `json:"shown,omitempty"`  // and those that it has looked into
	Serves       []int     `json:"serves,omitempty"` // those that it served when it had finished
	TotalWaiting int       `json:"total_waiting"`

	// These come with Blockers. Outside has the longest of TotalOutside waits.
	Obstacles    []Obstacle `json:"obstacles"`
	Outside      []Wait     `json:"outside"`
	TotalOutside int        `json:"total_outside"`

	Yields     []Yield    `json:"yields"`
	Deadlocks  []Deadlock `json:"deadlocks"`
	Past       Past       `json:"past"`
	Top        Top        `json:"top"`
	WaitCounts []uint64   `json:"wait_counts"` // the histogram of wait times
}

// A Blocker is a transaction that calls wait for on one node.
type Blocker struct {
	Calls int    `json:"calls"`
	Waits []Wait `json:"waits"` // the longest of them, and at least one
}

// An Obstacle is a transaction on one node that others have yielded to, and wait for.
type Obstacle struct {
	Txn     Txn `json:"txn"`
	Yielded int `json:"yielded"`
}

// Report asks the node at addr about itself.
func (c Client) Report(ctx context.Context, addr string, parts Parts, q Query) (Report, error) {
	return get[Report](ctx, c, addr, "/v1/node/report/"+string(parts)+"?"+q.Encode())
}

// KilledHere is one node's answer to a Kill.
type KilledHere struct {
	Remains bool  `json:"remains"` // the transaction still has locks or calls there
	Serves  []int `json:"serves"`  // the shards that the node was serving
}

// KillHere tells the node at addr to end a transaction.
func (c Client) KillHere(ctx context.Context, addr string, k Kill) (KilledHere, error) {
	return post[KilledHere](ctx, c, addr, "/v1/node/kill", k)
}

// An Overview is all that the console shows, apart from one table's keys.
type Overview struct {
	Coverage
	AtMs       int64               `json:"at_ms"` // Unix time at the node that answered
	Status     Status              `json:"status"`
	Waits      Waits               `json:"waits"`
	Deadlocks  []Deadlock          `json:"deadlocks"`
	Top        Top                 `json:"top"`
	WaitCounts map[string][]uint64 `json:"wait_counts"` // by node
	WaitBounds []float64           `json:"wait_bounds_ms"`
}

// Overview asks the node at addr for what the console shows.
func (c Client) Overview(ctx context.Context, addr string) (Overview, error) {
	return get[Overview](ctx, c, addr, "/v1/overview")
}
