package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rowlock/internal/cluster/record"
	"rowlock/internal/net/wire"
	"rowlock/internal/node"
	"rowlock/internal/node/api"
	"rowlock/lab/local"
)

func TestAShardThatRunsOutOfEpochsStopsNoNode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := node.Restore(filepath.Join(dir, "n0"), record.Backup{Shards: 3, Epoch: wire.MaxEpoch - 1}); err != nil {
		t.Fatal(err)
	}
	c := start(t, local.Config{Dir: dir, Nodes: 3})
	lost := index(c.owner(0, 0).Node)
	left := []int{(lost + 1) % 3, (lost + 2) % 3}
	held, _ := c.hold(c.dial(), 1)
	c.must(c.Kill(lost))

	const complaint = "run out of epochs"
	var s api.Status
	c.eventually("the status and a log say what is wrong", func() bool {
		var logs []byte
		for _, i := range left {
			if !c.Running(i) {
				t.Fatalf("n%d has ended", i)
			}
			log, _ := os.ReadFile(filepath.Join(dir, "n"+itoa(i)+".log"))
			logs = append(logs, log...)
		}
		s, _ = c.admin.Status(t.Context(), c.addr(left[0]))
		return strings.Contains(s.Problem, complaint) && strings.Contains(string(logs), complaint)
	})
	c.must(held.Validate(t.Context()))
}
