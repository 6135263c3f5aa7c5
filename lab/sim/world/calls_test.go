//go:build unix

package world

import (
	"errors"
	"slices"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// These are the calls that scenes of many subjects make.

var spread = keyspace.Sharded(1)

func ignore(error) {}

func consecutive(from, n int) (keys []keyspace.Key) {
	for row := range n {
		keys = append(keys, keyspace.Int(int64(from+row)))
	}
	return keys
}

// keyIn returns a key of the sharded table in that shard, from the given one on.
func keyIn(shard int, from int64) keyspace.Key {
	for ; spread.ShardOf(keyspace.Int(from), 64) != shard; from++ {
	}
	return keyspace.Int(from)
}

func exclusively(table keyspace.Table, keys []keyspace.Key) holder.Request {
	return holder.Request{Table: table, Mode: keyspace.Exclusive, Keys: keys}
}

// apart returns so many tables, each of another node.
func (d *bed) apart(n int) (tables []int) {
	for table := 0; len(tables) < n; table++ {
		owner := d.etcd.shards[table].owner.node
		if !slices.ContainsFunc(tables, func(o int) bool { return d.etcd.shards[o].owner.node == owner }) {
			tables = append(tables, table)
		}
	}
	return tables
}

// take locks keys that are free.
func (d *bed) take(t *txn, table int, keys ...int) {
	for _, key := range keys {
		granted := false
		t.lock(table, keyspace.Exclusive, key, func(err error) { granted = must(true, err) })
		d.runUntil(func() bool { return granted })
	}
}

// canTake reports whether another transaction can have the key without waiting.
func (d *bed) canTake(table keyspace.Table, key keyspace.Key) (granted bool) {
	other, c := d.begin(d.Clients[5]), new(holder.Call)
	other.start(c, c.SetLock(64, table, keyspace.Exclusive, true, []keyspace.Key{key}), func(err error) { granted = err == nil })
	d.run(50 * time.Millisecond)
	other.release()
	d.run(50 * time.Millisecond)
	return granted
}

func (t *txn) lockRange(table int, mode keyspace.Mode, lo, hi int64, then func(error)) {
	c := new(holder.Call)
	t.start(c, c.SetRange(64, keyspace.Table(table), mode, keyspace.Int(lo), keyspace.Int(hi)), then)
}

func (t *txn) lockSpread(mode keyspace.Mode, then func(error), keys ...keyspace.Key) {
	c := new(holder.Call)
	t.start(c, c.SetLock(64, spread, mode, false, keys), then)
}

// timeOut ends the context of c after d, as Driver.DoWithin does.
func (t *txn) timeOut(c *holder.Call, d time.Duration) {
	p := t.client
	p.After(d, func() {
		p.Holder.Withdraw(c, p.Clock())
		p.After(holder.WithdrawPatience, func() { p.Holder.Abandon(c, p.Clock()) })
	})
}

func (t *txn) lost() bool {
	return errors.Is(t.client.Holder.Err(&t.Txn, t.client.Clock()), deadlock.Err)
}

// connection returns the one that is open between a client and a node.
func (d *bed) connection(c *Client, n *Node) *conn {
	for _, k := range d.conns {
		if k.client == c && k.node == n && !k.up.closed {
			return k
		}
	}
	panic("they are not connected")
}

// slowRoute adds about so much to each round trip between a client and the owner of a table.
func (d *bed) slowRoute(c *Client, table int, roundTrip, lasts time.Duration) {
	for range 20 {
		d.Slow(c.Host, d.etcd.shards[table].owner.node.Host, roundTrip/20, lasts)
	}
}
