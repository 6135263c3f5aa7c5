//go:build linux

package chaos

import (
	"testing"
	"time"

	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

func config(t *testing.T, nodes int) Config {
	return Config{Binary: localtest.Binary(t), Dir: keptIfFailed(t), Nodes: nodes, Shards: 16, Rate: 300, Seed: 1}
}

// The limits on time are tripled, for a machine that is busy with other tests. `rowlock-lab chaos failover` has no slack.
func TestFailoverSparesBystanders(t *testing.T) {
	for name, f := range map[string]Failover{"owner killed": {}, "leader paused": {Pause: true, Leader: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f.Config = config(t, 4)
			r, err := f.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			r.Limit *= 3
			if !r.Held() || r.Timeline[0].Count() == 0 {
				t.Error(r)
			}
		})
	}
}

// This and the next allow no transaction to fail, and their client is in this process. So they run by themselves:
// beside two more clusters and their proxies, processes stand still for longer than a lease, which is a fault that may abort anyone.
func TestRollingRestartAbortsNothing(t *testing.T) {
	r, err := Rolling{Config: config(t, 4), Rows: 8_000_000}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !r.Held() || r.Settled != 8_000_000 {
		t.Error(r)
	}
}

func TestASilentZoneFailsNobodyUnderRunAndTheClusterSpreadsOutAgain(t *testing.T) {
	suite.Long(t)
	z := ZoneLoss{Config: config(t, 6), Settlements: 6, Rows: 200_000, Silence: 3 * time.Second}
	z.Zones, z.Budget = 3, 100
	r, err := z.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !r.Held() || r.Settled != z.Settlements {
		t.Error(r)
	}
}
