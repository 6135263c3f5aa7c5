package migrate

import (
	"testing"

	"rowlock/internal/cluster/record"
)

func TestOnlyARecordThatCannotNameEveryKeeperIsPartial(t *testing.T) {
	nodes := []record.Node{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}, {Addr: "d"}}
	one, four := record.FirstKeepers(nodes[:1]), record.FirstKeepers(nodes)
	shrinking := four.Begin(nodes[:3])
	const undated = "a@1/ID/MAKER-3"
	dated := record.Cluster{ID: "a@1/ID"}.NameGroup("MAKER", 3, 1_800_000_000)
	for name, tc := range map[string]struct {
		group           string
		coordinators    int
		keepers         record.Keepers
		single, partial bool
	}{
		"never changed":            {group: undated, keepers: four},
		"in its first change":      {group: undated, keepers: shrinking},
		"changed":                  {group: undated, keepers: shrinking.Finish(), partial: true},
		"one node or two":          {group: undated, keepers: one, partial: true},
		"--single":                 {group: undated, keepers: one, single: true},
		"before keepers, of one":   {group: undated, coordinators: 1, partial: true},
		"before keepers, of three": {group: undated, coordinators: 3},
		"an external etcd":         {group: undated},
		"changed, by this release": {group: dated, keepers: shrinking.Finish()},
		"one, by this release":     {group: dated, keepers: one},
		"just founded":             {keepers: one},
	} {
		c := record.Checkpoint{Cluster: record.Cluster{Group: tc.group}, Coordinators: record.Coordinators{Nodes: nodes[:tc.coordinators]}, Keepers: tc.keepers}
		if got := Keepers(c, tc.single).Keepers.Partial; got != tc.partial {
			t.Errorf("%s: partial is %t", name, got)
		}
	}
}
