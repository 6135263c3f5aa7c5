package server

import (
	"fmt"
	"slices"
	"testing"

	"rowlock/internal/core/keyspace"
)

func TestClientsAreSpreadOverRelaysAndStayWithTheirOwn(t *testing.T) {
	const clients = 4000
	var trunks []*Trunk
	for i := range 8 {
		trunks = append(trunks, &Trunk{rank: rankOf(fmt.Sprintf("relay%d:7400", i))})
	}
	for _, n := range []int{1, 3, 8} {
		loads, mean := map[*Trunk]int{}, clients/max(n, leastShares)
		for i := range uint64(clients) {
			client := keyspace.Mix(i)
			chosen := choose(trunks[:n], client)
			loads[chosen]++
			if ofAll := choose(trunks, client); slices.Contains(trunks[:n], ofAll) && chosen != nil && chosen != ofAll {
				t.Fatalf("of %d relays a client gets another than of all", n)
			}
		}
		for _, trunk := range trunks[:n] {
			if load := loads[trunk]; load < mean*8/10 || load > mean*12/10 {
				t.Errorf("one of %d relays has %d of %d clients", n, load, clients)
			}
		}
	}
}
