package node

import (
	"slices"
	"testing"

	"rowlock/internal/cluster/record"
)

// The node has heard of the live group. Then another late node, which left the lost group sooner, tells it of that one again.
func TestAFolderKeepsALostSettingWhenItIsToldOfAnEarlierPointOfTheLostHistory(t *testing.T) {
	fork := []record.Point{{Group: "first", Revision: 10}}
	live := record.Checkpoint{Cluster: record.Cluster{Group: "live", Generation: 2, Ancestors: fork}, Revision: 5}
	told := record.Checkpoint{Cluster: record.Cluster{Group: "lost", Generation: 3, Ancestors: fork}, Revision: 40}
	own := told
	own.Revision, own.Tables, own.Changes = 50, record.Tables{"7": {Budget: 70}}, record.Changes{"7": {Group: "lost", Revision: 50}}

	var earlier []record.Checkpoint
	old := own
	for _, next := range []record.Checkpoint{live, told, live} {
		earlier, old = stillNeeded(earlier, old, next), next
		if !slices.ContainsFunc(earlier, func(c record.Checkpoint) bool { return c.Tables["7"].Budget == 70 }) {
			t.Fatalf("in the group %q, the folder keeps only %+v", next.Cluster.Group, earlier)
		}
	}
}
