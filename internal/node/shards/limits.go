package shards

import (
	"rowlock/internal/cluster/record"
	"rowlock/internal/core/held"
	"rowlock/internal/core/keyspace"
)

// openPacks are the packs of settings that have been unpacked, by name. All of them would take a second, which no change may cost.
type openPacks map[string]openPack

type openPack struct {
	from   record.Settings
	tables record.Tables
}

// follow returns those of tables, and does not change old.
func (old openPacks) follow(tables record.Tables) openPacks {
	packs := openPacks{}
	for name, s := range tables {
		if s.Packed == "" {
			continue
		}
		if packs[name] = old[name]; s != old[name].from {
			inside, _ := s.Unpack() // the view has checked it
			packs[name] = openPack{s, inside}
		}
	}
	return packs
}

func limits(tables record.Tables, packs openPacks) func(keyspace.Table) held.Limits {
	of := func(table keyspace.Table, own record.Settings) held.Limits {
		s := own.Over(tables.DefaultsFor(table))
		l := held.Limits{Budget: s.Budget, ExactLimit: s.ExactLimit, KeepGaps: s.Policy == record.KeepGaps, MaxQueue: s.MaxQueue, IdleLimit: s.IdleLimit()}
		if s.Adaptive {
			l.Least = keyspace.LeastBudget
		}
		return l
	}
	whole, sharded := of(0, record.Settings{}), of(keyspace.Sharded(0), record.Settings{})
	special := map[keyspace.Table]held.Limits{}
	for name, s := range tables {
		if table, err := keyspace.ParseTable(name); err == nil {
			special[table] = of(table, s)
		}
	}
	return func(table keyspace.Table) held.Limits {
		if l, ok := special[table]; ok {
			return l
		} else if len(packs) == 0 && table.IsSharded() {
			return sharded
		} else if len(packs) == 0 {
			return whole
		}
		name := table.String()
		return of(table, packs[record.PackOf(name)].tables[name])
	}
}
