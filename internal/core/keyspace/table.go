package keyspace

import "strconv"

// A cluster has DefaultShards unless it is created with another number, of at most MaxShards.
const DefaultShards, MaxShards = 64, 4096

// An adaptive budget is MostBudget, and falls to LeastBudget where coarsening is free or needed.
// LeastBudget is also the fixed budget where neither the table nor the cluster sets any.
const LeastBudget, MostBudget = 10_000, 16_000_000

// ManyKeys is how many a transaction must have locked in order to count as large. It then has much to lose, so it never
// yields (rule 24 of the contract) and never waits for credit.
const ManyKeys = 1000

// A Table is a number. The top bit marks a sharded table.
type Table uint64

// Sharded returns the sharded table with the given number.
func Sharded(id uint64) Table { return Table(id | signBit) }

// IsSharded reports whether t spreads its keys over all shards.
func (t Table) IsSharded() bool { return t&signBit != 0 }

// Shard returns the shard of a whole table. Tables are usually numbered in
// sequence, and the remainder spreads those more evenly than a hash would.
func (t Table) Shard(shards int) int { return int(uint64(t) % uint64(shards)) }

// ShardOf returns the shard that holds key k of table t.
func (t Table) ShardOf(k Key, shards int) int {
	if !t.IsSharded() {
		return t.Shard(shards)
	}
	return int((k.Hash() + uint64(t)) % uint64(shards))
}

// String shows whole table 7 as "7" and sharded table 7 as "s7".
func (t Table) String() string {
	if t.IsSharded() {
		return "s" + strconv.FormatUint(uint64(t&^signBit), 10)
	}
	return strconv.FormatUint(uint64(t), 10)
}
