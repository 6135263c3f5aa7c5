package powercut

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

type writerFunc func(line string)

func (f writerFunc) Write(b []byte) (int, error) {
	f(string(b))
	return len(b), nil
}

// An old copy of a lone node's log stands for writes that were never synced.
func TestItNoticesOnlyALogThatHasLostCommits(t *testing.T) {
	suite.Long(t)
	t.Parallel()
	for name, losesCommits := range map[string]bool{"sound": false, "old": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, local.Config{Shards: 1})
			err := Run(t.Context(), Config{Seeds: cluster.Seeds(), Cuts: 1, Workers: 4, Wait: time.Minute, Out: writerFunc(func(line string) {
				var err error
				if t.Log(line); strings.Contains(line, "cut the power") {
					old, readErr := os.ReadFile(cluster.PreparedLog(0))
					time.Sleep(time.Second)
					if err = errors.Join(readErr, cluster.Kill(0)); losesCommits {
						err = errors.Join(err, os.WriteFile(cluster.PreparedLog(0), old, 0o600))
					}
				} else if strings.Contains(line, "has stopped") {
					err = cluster.StartNode(0)
				}
				if err != nil {
					t.Error(err)
				}
			})})
			if (err != nil) != losesCommits {
				t.Errorf("the run ends with %v", err)
			}
		})
	}
}
