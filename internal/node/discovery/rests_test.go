package discovery

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALargeCrowdTakesTurnsAtAnEtcdThatServesAgain(t *testing.T) {
	for _, c := range []struct{ nodes, leastAtOnce, mostAtOnce int }{{100, 100, 100}, {400, 0, 100}} {
		synctest.Test(t, func(t *testing.T) {
			_, coordinator := besideACoordinator()
			coordinator.hello.Callers, coordinator.hello.Disk.Cluster.Floor = c.nodes, 100
			crowd, trying := make([]rests, c.nodes), map[int]bool{}
			for second := range 20 {
				for i := range crowd {
					if crowd[i].isTurnToTry(coordinator.hello) {
						trying[i] = true
					}
				}
				if time.Sleep(time.Second); second == 0 && (len(trying) < c.leastAtOnce || len(trying) > c.mostAtOnce) {
					t.Errorf("%d of %d nodes tried at once", len(trying), c.nodes)
				}
			}
			if len(trying) < c.nodes {
				t.Errorf("only %d of %d nodes have tried after 20 s", len(trying), c.nodes)
			}
		})
	}
}
