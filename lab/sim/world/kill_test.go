//go:build unix

package world

import (
	"errors"
	"testing"
	"time"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/holder"
	"rowlock/internal/core/keyspace"
)

// A client with a long lease is paused through a kill, for longer than the owner's patience.
// As it wakes, two of its other transactions close a cycle at that owner.
func TestAClientThatMissedAKillCarriesOnAtOnce(t *testing.T) {
	d := newBed(1, time.Millisecond)
	client := d.AddClient(time.Minute)
	d.run(time.Second)
	killed, pair := d.begin(client), []*txn{d.begin(client), d.begin(client)}
	for key, txn := range append(pair, killed) {
		txn.lock(0, keyspace.Exclusive, key, func(error) {})
	}
	d.run(10 * time.Millisecond)
	d.Pause(&client.Process, 2500*time.Millisecond)
	for _, n := range d.Nodes {
		n.After(0, func() { n.Owner.Kill(deadlock.TxnID{Client: client.Holder.ID(), Seq: killed.Seq}, "stuck", n.Clock()) })
	}
	d.run(2510 * time.Millisecond)

	var outcomes []error
	for key, txn := range pair {
		txn.lock(0, keyspace.Exclusive, 1-key, func(err error) {
			outcomes = append(outcomes, err)
			txn.release()
		})
	}
	d.run(50 * time.Millisecond)
	if len(outcomes) != 2 || !errors.Is(outcomes[0], deadlock.Err) || outcomes[1] != nil {
		t.Errorf("the pair's calls ended with %v", outcomes)
	}
	if err := client.Holder.Err(&killed.Txn, client.Clock()); !errors.Is(err, holder.ErrAborted) {
		t.Errorf("the killed transaction's Err is %v", err)
	}
}
