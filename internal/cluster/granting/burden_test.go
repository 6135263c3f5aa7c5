package granting

import (
	"reflect"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

func TestTheWholeBurdenIsReadFromARequest(t *testing.T) {
	got := burdenOf(&wire.LeaseRequest{Loads: map[uint32]float64{3: 500}, Large: []uint32{0, 300}, Cores: 4, CoresUsed: 1.5, Crowded: true,
		Findings: []*wire.LateNode{{Addr: "a", ExcessNs: 7}}})
	want := record.Burden{Loads: map[uint32]float64{3: 500}, Large: []uint32{0, 300}, Cores: 4, CoresUsed: 1.5, Crowded: true,
		Findings: []record.Finding{{Addr: "a", Excess: 7}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
