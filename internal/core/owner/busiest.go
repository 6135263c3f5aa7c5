package owner

import (
	"cmp"
	"maps"
	"slices"

	"rowlock/internal/core/keyspace"
)

// TableCounts are as in Counts, but from when the table became one of the busiest in its shard.
type TableCounts struct {
	Table                 keyspace.Table
	Calls, Waits, GivenUp uint64
}

// busiest finds a shard's frequent tables by the algorithm of Misra and Gries. One that has over a ninth of the calls keeps its place.
type busiest struct {
	places    [8]countedTable
	uncounted TableCounts // takes what is added for the others
}

type countedTable struct {
	TableCounts
	lead int // over the tables that have no place
}

// mostLead lets a table that has gone quiet give up its place soon.
const mostLead = 1000

func (b *busiest) find(t keyspace.Table) *countedTable {
	for i := range b.places {
		if p := &b.places[i]; p.Table == t && p.Calls > 0 {
			return p
		}
	}
	return nil
}

func (b *busiest) of(t keyspace.Table) *TableCounts {
	if p := b.find(t); p != nil {
		return &p.TableCounts
	}
	return &b.uncounted
}

func (b *busiest) countCall(t keyspace.Table) {
	if p := b.find(t); p != nil {
		p.Calls, p.lead = p.Calls+1, min(p.lead+1, mostLead)
	} else if i := slices.IndexFunc(b.places[:], func(p countedTable) bool { return p.lead == 0 }); i >= 0 {
		b.places[i] = countedTable{TableCounts{Table: t, Calls: 1}, 1}
	} else {
		for i := range b.places {
			b.places[i].lead--
		}
	}
}

// BusiestTables returns at most so many, the busiest first.
func (o *Owner) BusiestTables(most int) []TableCounts {
	sums := map[keyspace.Table]TableCounts{}
	for _, s := range o.shards {
		s.look(0, func() {
			for _, p := range s.busiest.places {
				if sum := sums[p.Table]; p.Calls > 0 {
					sums[p.Table] = TableCounts{p.Table, sum.Calls + p.Calls, sum.Waits + p.Waits, sum.GivenUp + p.GivenUp}
				}
			}
		})
	}
	tables := slices.SortedFunc(maps.Values(sums), func(a, b TableCounts) int {
		return cmp.Or(cmp.Compare(b.Calls, a.Calls), cmp.Compare(a.Table, b.Table))
	})
	return tables[:min(len(tables), most)]
}
