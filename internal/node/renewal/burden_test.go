package renewal

import (
	"reflect"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
)

func TestARequestCarriesTheWholeBurden(t *testing.T) {
	var sent, got wire.LeaseRequest
	tellBurden(&sent, record.Burden{Loads: map[uint32]float64{3: 500}, Large: []uint32{0, 300}, Cores: 4, CoresUsed: 1.5, Crowded: true,
		Findings: []record.Finding{{Addr: "a", Excess: 7}}})
	frame, err := sent.MarshalVT()
	if err == nil {
		err = got.UnmarshalVT(frame)
	}
	want := &wire.LeaseRequest{Loads: map[uint32]float64{3: 500}, Large: []uint32{0, 300}, Cores: 4, CoresUsed: 1.5, Crowded: true,
		Findings: []*wire.LateNode{{Addr: "a", ExcessNs: 7}}}
	if err != nil || !reflect.DeepEqual(&got, want) {
		t.Errorf("got %v, %v", &got, err)
	}
}
