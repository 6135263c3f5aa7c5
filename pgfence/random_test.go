package pgfence_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"rowlock"
	"rowlock/pgfence"
)

var rounds = flag.Int("rounds", 60, "rounds of each scene of TestRandomUsesAreRefusedJustForRivals")

// A contest is three transactions that take turns at one row. They give it back, and use any grant or stamp that they ever had.
type contest struct {
	bank
	random  *rand.Rand
	id      int64
	players [3]player
	uses    []use // that were accepted
	story   []string
}

type player struct {
	txn    *rowlock.Txn
	start  rowlock.Savepoint
	grants []*ticket
	stamps []stamped
}

type ticket struct {
	rowlock.Grant
	mode rowlock.Mode
	held bool
}

type stamped struct {
	pgfence.Stamp[int64]
	under *ticket
}

type use struct {
	who   int
	what  string
	fence int64
}

func (c *contest) giveBack(who int) {
	p := &c.players[who]
	if c.random.IntN(2) == 0 {
		c.must(p.txn.RollbackTo(c.Context(), p.start))
	} else {
		c.must(p.txn.Unlock(c.Context(), p.start, c.table, rowlock.Int(c.id)))
	}
	for _, t := range p.grants {
		t.held = false
	}
	c.story = append(c.story, fmt.Sprintf("%d gives back", who))
}

func (c *contest) lock(who int) {
	mode := []rowlock.Mode{rowlock.Exclusive, rowlock.Increment}[c.random.IntN(2)]
	p := &c.players[who]
	grant, err := p.txn.TryLock(c.Context(), c.table, mode, rowlock.Int(c.id))
	if errors.Is(err, rowlock.ErrConflict) {
		c.giveBack((who + 1) % 3)
		c.giveBack((who + 2) % 3)
		grant, err = p.txn.TryLock(c.Context(), c.table, mode, rowlock.Int(c.id))
	}
	c.must(err)
	p.grants = append(p.grants, &ticket{grant, mode, true})
	c.story = append(c.story, fmt.Sprintf("%d locks %v: %d", who, mode, grant.Fence))
}

// act returns what the player has tried, and under which grant.
func (c *contest) act(p *player) (what string, under *ticket, err error) {
	if len(p.stamps) > 0 && c.random.IntN(2) == 0 {
		s := p.stamps[max(0, len(p.stamps)-1-c.random.IntN(2))]
		if c.random.IntN(2) == 0 {
			return "update", s.under, c.write(5, s.Stamp)
		}
		return "replace", s.under, c.send(replacing(s.Stamp, c.id))
	}
	under = p.grants[max(0, len(p.grants)-1-c.random.IntN(4))]
	if under.mode == rowlock.Increment {
		return "increment", under, c.sendAt(isolationLevels[c.random.IntN(3)], c.increments(under.Grant, c.id))
	}
	_, stamp, err := pgfence.Read(c.Context(), c.db, accounts, under.Grant, []int64{c.id}, "balance", pgx.RowTo[int64])
	if err == nil {
		p.stamps = append(p.stamps, stamped{stamp, under})
	}
	return "read", under, err
}

func (c *contest) step(who int) {
	p := &c.players[who]
	if len(p.grants) == 0 || c.random.IntN(4) == 0 {
		c.lock(who)
		return
	}
	what, under, err := c.act(p)
	c.story = append(c.story, fmt.Sprintf("%d tries to %s under %d: %v", who, what, under.Fence, err))
	fail := func(why string) { c.Fatalf("%s, in round %d:\n%s", why, c.id, strings.Join(c.story, "\n")) }
	needsStamp := what == "update" || what == "replace"
	switch {
	case err == nil:
		for _, earlier := range c.uses {
			commute := what == "increment" && earlier.what == "increment"
			if earlier.who != who && earlier.fence > under.Fence && !commute {
				fail("a later holder's use was passed")
			}
		}
		c.uses = append(c.uses, use{who, what, under.Fence})
	case pgfence.Stale(err) == under.held:
		fail("the refusal is untrue")
	case under.held && !needsStamp:
		fail("a lock that is held was of no use")
	}
}

func TestRandomUsesAreRefusedJustForRivals(t *testing.T) {
	scenes := map[string]func(bank){}
	for _, table := range []rowlock.Table{1, rowlock.Sharded(1)} {
		scenes[fmt.Sprint("table ", table)] = func(b bank) {
			b.table = table
			for id := int64(100); id < int64(100+*rounds); id++ {
				c := contest{bank: b, id: id, random: rand.New(rand.NewPCG(uint64(id), uint64(table)))}
				b.exec(fmt.Sprintf("insert into accounts values (%d, 0)", id))
				for i := range c.players {
					txn := b.locks.Begin()
					c.players[i] = player{txn: txn, start: txn.Savepoint()}
				}
				who := 0
				for range 24 {
					if c.random.IntN(2) == 0 {
						who = c.random.IntN(3)
					}
					c.step(who)
				}
				for _, p := range c.players {
					b.must(p.txn.Release(b.Context()))
				}
			}
		}
	}
	play(t, scenes)
}
