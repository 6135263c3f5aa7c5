// Package record defines what a cluster keeps in etcd. It does no I/O.
package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowlock/internal/wire"
)

// Lease is how long an incarnation outlives its last renewal.
const Lease = 3 * time.Second

// A Cluster is fixed when it is founded.
type Cluster struct {
	ID      string `json:"id"`
	Shards  int    `json:"shards"`
	Secret  []byte `json:"secret"`  // seals deadlock probes
	Founder string `json:"founder"` // the addr of the node that would found it again, given an empty disk
	Expect  int    `json:"expect"`  // no shard is placed before this many nodes have joined
	Floor   uint64 `json:"floor"`   // every epoch is higher; not zero after a restore
}

// A Node says how to reach one node. Its Addr identifies it across restarts.
type Node struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	HTTP string `json:"http,omitempty"`
	Etcd string `json:"etcd,omitempty"` // where its etcd would serve clients, if it were a coordinator
	Peer string `json:"peer,omitempty"` // and where it would speak raft
}

// CompareNames puts n2 before n10.
func CompareNames(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }

// A Member is one incarnation of a node. Writing it again renews its lease.
type Member struct {
	Node
	ID        string          `json:"id"`
	Capacity  float64         `json:"capacity"`
	Volunteer bool            `json:"volunteer,omitempty"` // its operator wants it to be a coordinator
	Votes     bool            `json:"votes,omitempty"`     // as a coordinator, by its own word
	Draining  bool            `json:"draining,omitempty"`
	Saved     int64           `json:"saved,omitempty"`     // the revision of the roster on its disk
	Forgotten []string        `json:"forgotten,omitempty"` // the addrs that an operator is telling it are gone for good
	Floor     uint64          `json:"floor,omitempty"`     // it has reason to think that epochs up to this were used and forgotten
	Loads     map[int]float64 `json:"loads,omitempty"`     // calls a second, by shard

	Revision int64 `json:"-"` // of its last renewal
	Joined   int64 `json:"-"` // the revision of its first
}

// An Owner names an incarnation in a shard's record, with enough to reach it.
type Owner struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Addr string `json:"addr"`
}

// Owner returns m as a shard's record names it.
func (m Member) Owner() Owner { return Owner{m.ID, m.Name, m.Addr} }

// A Shard says who may serve one shard. The zero Shard has never been placed.
type Shard struct {
	Owner   Owner  `json:"owner"`
	Epoch   uint64 `json:"epoch"`
	Inherit bool   `json:"inherit,omitempty"` // the locks of the epoch before are still held
	Next    Owner  `json:"next,omitzero"`     // the owner should hand it over to this one

	Revision int64 `json:"-"`
}

// ErrOutOfEpochs is what an operator is told of a shard that is OutOfEpochs.
var ErrOutOfEpochs = errors.New("it has run out of epochs, so it cannot move, and nobody serves it once its owner is lost; " +
	"see RowlockEpochsRunningOut in docs/troubleshooting.md")

// OutOfEpochs reports whether the fences of the shard's next epoch, which must also be above floor, would not fit an int64.
func (s Shard) OutOfEpochs(floor uint64) bool { return max(s.Epoch, floor) >= wire.MaxEpoch }

// A Seat is what a node has of an etcd member: one that runs, one on its disk, or nothing.
type Seat struct {
	Addr    string   `json:"-"` // of the node that answered with it
	ID      uint64   `json:"id,omitempty"`
	Running bool     `json:"running,omitempty"`
	Term    uint64   `json:"term,omitempty"` // of the last entry in its log
	Index   uint64   `json:"index,omitempty"`
	Voters  []uint64 `json:"voters,omitempty"`  // as far as it knows
	Removed bool     `json:"removed,omitempty"` // the log on its disk has its own removal

	Leaderless bool `json:"leaderless,omitempty"` // it runs, and knows of no leader
	Renewing   bool `json:"renewing,omitempty"`   // it means to stop, for a new CA bundle

	Uptime time.Duration `json:"uptime,omitempty"` // of the node's process, which has forgotten nothing in that time
}

// Votes reports whether the member runs, and is no longer a learner.
func (s Seat) Votes() bool { return s.Running && slices.Contains(s.Voters, s.ID) }

// Alone reports whether the member takes itself for the only voter, and so would need nobody to serve.
func (s Seat) Alone() bool { return len(s.Voters) == 1 && s.Voters[0] == s.ID }

// A Backup is all that is worth keeping of a cluster: locks do not outlive their owners.
type Backup struct {
	Shards int    `json:"shards"`
	Epoch  uint64 `json:"epoch"` // the highest of any shard
	Tables Tables `json:"tables"`
}

// Skip returns b as a cluster restored from it should start: past the given number of
// epochs that may have been used since it was taken, and past the epoch of fence.
func (b Backup) Skip(epochs uint64, fence int64) (Backup, error) {
	if b.Shards < 1 {
		return b, errors.New("not a rowlock backup")
	}
	b.Epoch = max(b.Epoch+min(epochs, wire.MaxEpoch), uint64(max(fence, 0))>>wire.FenceCountBits)
	if b.Epoch >= wire.MaxEpoch {
		return b, fmt.Errorf("epoch %d is past the last that fits in a fence, %d", b.Epoch, wire.MaxEpoch)
	}
	return b, nil
}
