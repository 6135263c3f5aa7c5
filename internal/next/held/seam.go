// Package held keeps who holds what in one shard: records, their index, the budget, coarsening and lock memory.
// It knows nothing of waiting, does no I/O, reads no clock and takes no mutex.
package held

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

const notBuilt = "held: not built yet"

// Limits are a table's settings. They are read on each use, and lowering one takes no lock away.
type Limits struct {
	Budget     int  // entries in the writing modes that stay exact; at least 1
	ExactLimit int  // entries in all; a value below the budget means the budget
	KeepGaps   bool // coarsen into several ranges that leave the widest gaps open
}

// Config is what a Store needs from its user.
type Config struct {
	Memory *Memory
	Limits func(keyspace.Table) Limits
	Seed   uint64 // keeps clients from choosing keys that unbalance an index
	Slice  int    // unless 0, how much one Work does; the simulator narrows it
	// Changed is told of each change to a branch that is Mirrored, once it has been applied. It must not re-enter the store.
	Changed func(*Branch, *Change)
}

// A Status says whether something fits.
type Status uint8

// Anything but Fits changes nothing.
const (
	Fits        Status = iota
	OverLimit          // the table's exact limit
	OverMemory         // the node's lock memory
	OverTables         // wire.MaxTables
	OverRecords        // its transaction has too many records of keys in the table
	Invalid
)

// A Store is all the locks of one shard.
type Store struct{}

// A Branch is one transaction's locks in one shard.
//
// Branches, holdings and tables are used again. Their Data is their user's, and is left as it was, so that it can be used again too.
type Branch struct {
	Data     any
	Mirrored bool // see Config.Changed
}

// A Holding is a branch's locks in one table. It lasts from Open until Release, empty or not.
type Holding struct {
	Data   any
	Branch *Branch
	Table  *Table
}

// A Table lasts while it has a holding.
type Table struct {
	Data any
	ID   keyspace.Table
}

// A Form says what a Claim is made of.
type Form uint8

// A range includes its gaps.
const (
	Keys      Form = iota
	Explicit       // a range that was asked for
	Coarsened      // a range that replaces keys
)

// A Claim is some keys or one range, in one mode.
type Claim struct {
	Form  Form
	Mode  keyspace.Mode
	Keys  []keyspace.Key // ascending and distinct
	Range keyspace.Range
}

// An Ask is what one call wants in one table. Its fields are as in wire.Request.
type Ask struct {
	Call, Floor, Savepoint uint64
	Total                  int
	Claims                 []Claim // borrowed, unless they came by Stage or Keep has been called
}

// A Plan is what an Ask comes to, given what its branch holds now. It is good until the store changes.
type Plan struct {
	Status   Status
	Limit    int     // with OverLimit
	Need     []Claim // what no other branch may hold in a conflicting mode: what this one lacks, and the ranges that it would coarsen into
	Coarsens bool
	Entries  int // after the grant
}

// A Lock is one key or range that a holding has.
type Lock struct {
	Holding *Holding
	Form    Form
	Mode    keyspace.Mode
	Keys    keyspace.Range
	Call    uint64     // 0 for a coarsened range
	Since   clock.Time // when it was granted
}

// A Change is the one way in which a branch changes. Applying a branch's changes to another makes that the same.
type Change struct{}

// An Image is a branch as it was when the image was taken, however that has changed since.
type Image struct{}

// A Summary describes, in bounded space, what a holding has.
type Summary struct {
	Table   keyspace.Table
	Keys    [keyspace.NumModes]int // the exact ones, each under the Index of its strongest mode
	Entries int
	Bounds  keyspace.Range // around all of it
	Ranges  []HeldRange    // at most wire.ShownRanges, ascending
	Locked  int64          // its weight
	Bytes   int64          // an estimate
}

// A HeldRange is a range that a holding has.
type HeldRange struct {
	Range     keyspace.Range
	Mode      keyspace.Mode
	Coarsened bool
}

// NewStore returns an empty store.
func NewStore(Config) *Store { panic(notBuilt) }

// Begin returns a new branch, or nil if memory is exhausted.
func (s *Store) Begin() *Branch { panic(notBuilt) }

// Open returns the holding of b in a table, and whether it and its Table are new.
func (s *Store) Open(b *Branch, table keyspace.Table) (h *Holding, newHolding, newTable bool, _ Status) {
	panic(notBuilt)
}

// Prepare must come once before an Ask is first planned. It drops what its call has in the table, lets explicit ranges below the floor
// absorb what they can, and reports whether h has lost a record in either way.
func (s *Store) Prepare(h *Holding, a *Ask) (changed bool) { panic(notBuilt) }

// Stage adds a copy of one frame's keys to a, and charges for it. Keys that could never stay exact are folded as they come.
func (s *Store) Stage(h *Holding, a *Ask, mode keyspace.Mode, keys []keyspace.Key) (_ Status, limit int) {
	panic(notBuilt)
}

// Keep makes a own its keys, and charges for them, so that it can wait.
func (s *Store) Keep(h *Holding, a *Ask) Status { panic(notBuilt) }

// Discard gives back what Stage and Keep have charged, and empties a. It must follow them, also after a grant.
func (s *Store) Discard(a *Ask) { panic(notBuilt) }

// Plan works out what a would need now. It changes nothing, and uses the space of p again.
func (s *Store) Plan(h *Holding, a *Ask, p *Plan) { panic(notBuilt) }

// Grant carries out a plan that Fits. Its caller has found no conflict.
func (s *Store) Grant(h *Holding, a *Ask, p *Plan, now clock.Time) { panic(notBuilt) }

// Conflicts yields the locks of other holdings than h that are in the way of need, ranges before keys.
// For a range in need it yields at least one lock of each record. Stopping at the first is cheap, however many there are.
func (s *Store) Conflicts(h *Holding, need []Claim, yield func(in *Claim, l Lock) bool) {
	panic(notBuilt)
}

// InTheWay yields the locks of h that conflict with need, at least one of each record. Its cost does not depend on other holdings.
func (h *Holding) InTheWay(need []Claim, yield func(in *Claim, l Lock) bool) { panic(notBuilt) }

// Undo deletes the records of the calls from first to last, and reports whether there were any. With keys, it takes only those out of
// them, and no range. A coarsened range stays.
func (s *Store) Undo(h *Holding, first, last uint64, keys []keyspace.Key) (freed bool) {
	panic(notBuilt)
}

// Release ends b. Nothing of it conflicts any more, and Work frees what is large.
func (s *Store) Release(b *Branch) { panic(notBuilt) }

// Work does one slice of what other steps have put off, and reports whether there is more.
func (s *Store) Work() (more bool) { panic(notBuilt) }

// Busy reports whether Work has something to do.
func (s *Store) Busy() bool { panic(notBuilt) }

// Charge takes lock memory for something that is kept on behalf of b, by the rule for its size, and reports whether that fits.
func (s *Store) Charge(b *Branch, bytes int64) bool { panic(notBuilt) }

// Refund is the inverse of Charge.
func (s *Store) Refund(bytes int64) { panic(notBuilt) }

// Ration says whether growth is from now on refused all memory that is scarce.
func (s *Store) Ration(on bool) { panic(notBuilt) }

// Bytes returns the lock memory that the store uses, with what has been charged.
func (s *Store) Bytes() int64 { panic(notBuilt) }

// Close gives all memory back.
func (s *Store) Close() { panic(notBuilt) }

// Apply makes a change that another store has made, to the holding in its Table. It checks only that it fits in memory.
func (s *Store) Apply(h *Holding, c *Change, now clock.Time) Status { panic(notBuilt) }

// Table returns the table that c is about.
func (c *Change) Table() keyspace.Table { panic(notBuilt) }

// Append appends c to b, in the form that Read takes.
func (c *Change) Append(b []byte) []byte { panic(notBuilt) }

// Read is the inverse of Append, and checks all that Apply relies on.
func (c *Change) Read(b []byte) error { panic(notBuilt) }

// Image takes a time that does not grow with the keys of b.
func (b *Branch) Image() *Image { panic(notBuilt) }

// Next returns the next of the changes that make an empty branch like the image, each of bounded size, and at the end nil.
func (m *Image) Next() *Change { panic(notBuilt) }

// Weight counts the exact keys of b, two for each explicit range, the keys that ranges have absorbed, and those named inside a coarsened range.
func (b *Branch) Weight() int64 { panic(notBuilt) }

// Holdings returns those of b, in the order in which they were opened. The slice is only lent.
func (b *Branch) Holdings() []*Holding { panic(notBuilt) }

// Holding returns that of b in a table, or nil.
func (b *Branch) Holding(keyspace.Table) *Holding { panic(notBuilt) }

// Entries returns what h retains: one for a key, and two for a range.
func (h *Holding) Entries() int { panic(notBuilt) }

// Coarsened reports whether h has a coarsened range.
func (h *Holding) Coarsened() bool { panic(notBuilt) }

// Ranges appends the lowest wire.ShownRanges of h in the writing modes.
func (h *Holding) Ranges(buf []HeldRange) []HeldRange { panic(notBuilt) }

// Holds reports whether h has k in any mode, exactly or by a range.
func (h *Holding) Holds(k keyspace.Key) bool { panic(notBuilt) }

// Locks yields all that h has, however much that is. A key comes once for each record.
func (h *Holding) Locks(yield func(Lock) bool) { panic(notBuilt) }

// Summary describes h.
func (h *Holding) Summary() Summary { panic(notBuilt) }

// Sample appends at most 32 exact keys from all over h, in no order and perhaps twice.
func (h *Holding) Sample(buf []keyspace.Key) []keyspace.Key { panic(notBuilt) }
