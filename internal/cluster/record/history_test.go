package record

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"testing"
)

// startFrom returns the first checkpoint of a raft group, by way of JSON.
func startFrom(t *testing.T, c Checkpoint, group string) (next Checkpoint) {
	c.Cluster.Ancestors, c.Changes = c.Bequeath()
	c.Cluster.Group, c.Revision = group, 0
	data, _ := json.Marshal(c)
	if err := json.Unmarshal(data, &next); err != nil {
		t.Fatal(err)
	}
	return next
}

func set(c Checkpoint, tables ...string) Checkpoint {
	for _, table := range tables {
		c.Revision++
		c = withChange(c, table, Point{c.Cluster.Group, c.Revision})
	}
	return c
}

func withChange(c Checkpoint, table string, p Point) Checkpoint {
	changes := Changes{}
	maps.Copy(changes, c.Changes)
	changes[table] = p
	c.Changes = changes
	return c
}

func TestOnlySettingsFromBeyondAForkAreLost(t *testing.T) {
	copied := set(startFrom(t, Checkpoint{}, "a"), "1", "2")
	later := set(copied, "2", "3")
	latest := set(startFrom(t, later, "b"), "3", "4")
	fork := startFrom(t, copied, "fork")
	farOn := latest
	for i := range maxAncestors - 1 {
		farOn = startFrom(t, farOn, strconv.Itoa(i))
	}
	recovered := copied.Successor(nil)
	for name, c := range map[string]struct {
		node, live Checkpoint
		want       []string
	}{
		"an old folder":                       {copied, latest, nil},
		"an old folder of the same group":     {copied, later, nil},
		"a later one of the same group":       {later, copied, nil},
		"a fork":                              {later, fork, []string{"2", "3"}},
		"a fork from an earlier group":        {latest, fork, []string{"2", "3", "4"}},
		"a recovery":                          {later, startFrom(t, recovered, "fork"), []string{"2", "3"}},
		"a table that was set on both sides":  {later, startFrom(t, set(fork, "2"), "next"), []string{"3"}},
		"one that is already back":            {later, withChange(fork, "3", later.Changes["3"]), []string{"2"}},
		"one that came back in a later form":  {later, withChange(fork, "3", latest.Changes["3"]), []string{"2"}},
		"one that came back in an older form": {latest, withChange(fork, "3", later.Changes["3"]), []string{"2", "3", "4"}},
		"an old folder that had one back":     {withChange(fork, "3", latest.Changes["3"]), startFrom(t, fork, "next"), nil},
		"the last ancestor that is known":     {latest, startFrom(t, farOn, "y"), nil},
		"no ancestor in common":               {latest, startFrom(t, startFrom(t, farOn, "y"), "z"), nil},
		"another cluster":                     {later, startFrom(t, Checkpoint{}, "other"), nil},
	} {
		if got := c.node.LostBy(c.live); !slices.Equal(got, c.want) {
			t.Errorf("%s: the tables %v are taken for lost, want %v", name, got, c.want)
		}
	}
}

// Table 7 is set in the group b, lost, brought back into the next group, and lost again. Only a node of that next group is left.
func TestASettingThatIsLostTwiceComesBackTwice(t *testing.T) {
	copied := startFrom(t, Checkpoint{}, "a")
	lost := set(startFrom(t, copied, "b"), "7")
	healed := withChange(startFrom(t, copied, "fork"), "7", lost.Changes["7"])
	if got := healed.LostBy(startFrom(t, copied, "second fork")); !slices.Equal(got, []string{"7"}) {
		t.Errorf("the tables %v are taken for lost", got)
	}
}
