package holder

import (
	"fmt"
	"testing"

	"rowlock/internal/net/wire"
)

// Nodes that get a new address with every restart must not leave a client with ever more dead ones to try.
func TestAClientForgetsAddressesThatNoLongerOwnAShard(t *testing.T) {
	h := New(Config{Token: make([]byte, wire.TokenLen), Seeds: []string{"seed:1"}}, nil)
	learn := func(shard uint32, epoch uint64, addr string) {
		h.Learn(Directory{cluster: "c", shards: 2, routes: []*wire.Route{{Shard: shard, Epoch: epoch, Addr: addr}}}, 1)
	}
	learn(0, 1, "steady:1")
	for epoch := range uint64(1000) {
		learn(1, epoch+1, fmt.Sprintf("pod-%d:1", epoch))
	}
	if len(h.links) > 32 || len(h.linkList) != len(h.links) {
		t.Errorf("after 1,000 addresses it has %d links, and lists %d", len(h.links), len(h.linkList))
	}
	if h.links["seed:1"] == nil || h.links["steady:1"] != h.routes[0].link || h.links["pod-999:1"] != h.routes[1].link {
		t.Error("it has forgotten its seed, or an owner")
	}
}
