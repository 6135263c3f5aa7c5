package shards

import (
	"testing"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
)

func TestSparesAreTheNextNodesByAddress(t *testing.T) {
	node := func(addr string) record.Owner { return record.Owner{ID: addr, Addr: addr} }
	m := &placement.Map{Shards: []record.Shard{
		{Owner: node("e"), Standby: node("a")}, {Owner: node("c")}, {}, {Owner: node("b"), Standby: node("d")}, {Owner: node("a"), Standby: node("e")},
	}}
	for own, want := range map[string]string{"a": "bcd", "c": "dea", "e": "abc"} {
		var got string
		for _, spare := range sparesIn(m, own) {
			got += spare.Addr
		}
		if got != want {
			t.Errorf("the spares of %s are %q, and not %q", own, got, want)
		}
	}
}

func TestSparesOnTheOwnersHostComeLast(t *testing.T) {
	m := new(placement.Map)
	for _, addr := range []string{"a:1", "a:2", "a:3", "b:1", "b:2", "c:1"} {
		m.Shards = append(m.Shards, record.Shard{Owner: record.Owner{ID: addr, Addr: addr}})
	}
	for own, want := range map[string]string{"a:1": "b:1 b:2 c:1 ", "b:1": "c:1 a:1 a:2 "} {
		var got string
		for _, spare := range sparesIn(m, own) {
			got += spare.Addr + " "
		}
		if got != want {
			t.Errorf("the spares of %s are %q, and not %q", own, got, want)
		}
	}
}
