//go:build unix

package world

import (
	"testing"
	"time"

	"rowlock/internal/core/holder"
	"rowlock/internal/net/wire"
)

// Rule 27.1. The Attach reaches the second shard before the Prepare does, and the news of it is slow to reach the preparer.
func TestAPrepareThatAnAttachOvertakesFailsOrKeepsItsLocks(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, early := range map[string]bool{"it finds the home": false, "it searches all shards": true} {
		d, home := newBedWithStandbys(), wire.Home("x", 64)
		tables := []int{home, (home + 1) % 64}
		a, b := d.begin(d.Clients[0]), d.begin(d.Clients[1])
		for table := range 64 {
			d.take(d.begin(b.client), table, 2) // so that it is connected
		}
		d.take(a, tables[0], 1)
		d.take(a, tables[1], 1)
		homeOwner := d.etcd.shards[home].owner.node
		if early { // the home does not know the name yet
			d.connection(b.client, homeOwner).down.held = d.Now + 50*ms
			b.attach("x", ignore)
			d.After(51*ms+ms/2, func() { d.connection(b.client, homeOwner).up.held = d.Now + 100*ms })
			d.run(5 * ms)
		}
		d.connection(a.client, d.etcd.shards[tables[1]].owner.node).up.held = d.Now + 70*ms
		_, outcome := a.launch(func(c *holder.Call) error { return c.SetPrepare("x") })
		for !a.Mirrored() {
			d.Step()
		}
		if !early {
			d.connection(a.client, homeOwner).down.held = d.Now + 150*ms
			b.attach("x", ignore)
		}
		if d.run(3 * time.Second); *outcome == nil && d.freeOf(tables) > 0 {
			t.Errorf("%s: Prepare has returned nil, and a key is free", name)
		}
	}
}
