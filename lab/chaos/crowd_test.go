//go:build linux

package chaos

import (
	"testing"
	"time"

	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

func TestPromisesHoldThroughRelays(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	r, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: keptIfFailed(t), Seed: 1, Crowd: true,
		Kinds: []string{"kill-node", "pause-node", "cut-node-links", "cut-before-reply", "drain-node"},
		Nodes: leastNodesForACrowd, Clients: 2, Shards: 16, Rate: 200, Faults: 6, Gap: 2 * time.Second, Stalls: 2 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if t.Logf("%d links were relayed", r.RelayedLinks); !r.Held() || r.RelayedLinks == 0 {
		t.Fatal(r)
	}
}
