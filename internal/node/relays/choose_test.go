package relays

import (
	"slices"
	"testing"

	"rowlock/internal/cluster/record"
)

func TestOwnersRelayOnlyForOneThreeTimesAsBusyThatLacksSpareNodes(t *testing.T) {
	spare, idle, light, busy := record.Owner{ID: "spare"}, record.Owner{ID: "idle"}, record.Owner{ID: "light"}, record.Owner{ID: "busy"}
	owners := []Neighbour{{busy, true, 4000, false}, {light, true, 3000, false}, {idle, true, 0, false}}
	if got := Choose(append(owners, Neighbour{Owner: spare}), 10_000); !slices.Equal(got, []record.Owner{spare, idle, light}) {
		t.Errorf("with one spare node, it chose %v", got)
	}
	if got := Choose(owners, 6000); len(got) > 0 {
		t.Errorf("though most have half of its load, it chose %v", got)
	}
	if got := Choose([]Neighbour{{idle, true, 0, false}}, 0); !slices.Equal(got, []record.Owner{idle}) {
		t.Errorf("before the owner's first report of a load, it chose %v", got)
	}
	spares := slices.Repeat([]Neighbour{{Owner: spare}}, mostTrunks)
	if got := Choose(append(owners, spares...), 10_000); !slices.Equal(got, slices.Repeat([]record.Owner{spare}, mostTrunks)) {
		t.Errorf("with enough spare nodes, it chose %v", got)
	}
}

func TestAnHeirGetsTheRelaysOfTheOtherBusyOwners(t *testing.T) {
	relay, idle, busy := record.Owner{ID: "relay"}, record.Owner{ID: "idle"}, record.Owner{ID: "busy"}
	owners := append(slices.Repeat([]Neighbour{{busy, true, 60_000, true}}, 3), Neighbour{relay, true, 0, true}, Neighbour{idle, true, 0, false})
	if got := Choose(owners, 0); !slices.Equal(got, []record.Owner{relay}) {
		t.Errorf("it chose %v", got)
	}
}
