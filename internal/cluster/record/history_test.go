package record

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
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

func lostBy(node, live Checkpoint) []string { return slices.Sorted(maps.Keys(node.LostBy(live))) }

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
		if got := lostBy(c.node, c.live); !slices.Equal(got, c.want) {
			t.Errorf("%s: the tables %v are taken for lost, want %v", name, got, c.want)
		}
	}
}

// Table 7 is set in the group b, lost, brought back into the next group, and lost again. Only a node of that next group is left.
func TestASettingThatIsLostTwiceComesBackTwice(t *testing.T) {
	copied := startFrom(t, Checkpoint{}, "a")
	lost := set(startFrom(t, copied, "b"), "7")
	healed := withChange(startFrom(t, copied, "fork"), "7", lost.Changes["7"])
	if got := lostBy(healed, startFrom(t, copied, "second fork")); !slices.Equal(got, []string{"7"}) {
		t.Errorf("the tables %v are taken for lost", got)
	}
}

func startAt(t *testing.T, c Checkpoint, now int64) Checkpoint {
	return startFrom(t, c, Cluster{Ancestors: c.lineage()}.NameGroup(strconv.FormatInt(now, 10), 1, now))
}

func TestOfTwoLostHistoriesTheLaterWinsWhicheverTurnsUpFirst(t *testing.T) {
	copied := startAt(t, Checkpoint{}, 100)
	first := set(startAt(t, copied, 200), "7", "7")
	for name, second := range map[string]Checkpoint{
		"two forks":                  set(startAt(t, copied, 300), "7"),
		"one, with a clock set back": set(startAt(t, first, 50), "7"),
	} {
		for _, order := range [][]Checkpoint{{first, second}, {second, first}} {
			live := startAt(t, copied, 400)
			for _, node := range order {
				for table, change := range node.LostBy(live) {
					live = withChange(live, table, change)
				}
			}
			if live.Changes["7"] != second.Changes["7"] {
				t.Errorf("%s: the setting of %v is in force", name, live.Changes["7"])
			}
		}
		if got := lostBy(second, set(startAt(t, copied, 60), "7")); len(got) > 0 {
			t.Errorf("%s: a cluster whose clock was set back loses its own setting", name)
		}
	}
}

// clearMany has more tables cleared than a checkpoint can name.
func clearMany(c Checkpoint, prefix string) Checkpoint {
	c = set(c, prefix)
	for i := range MaxChanges + 10 {
		c.Revision++
		c.Changes[prefix+strconv.Itoa(i)] = Point{c.Cluster.Group, c.Revision}
	}
	c.Changes = c.Changes.Trimmed(c.Tables)
	return c
}

func TestSettingsComeBackThoughMoreTablesWereClearedThanACheckpointCanName(t *testing.T) {
	copied := set(startFrom(t, Checkpoint{Tables: Tables{"1": {Budget: 10}, "2": {Budget: 20}, "3": {Budget: 30}}}, "a"), "1", "3")
	copied = clearMany(copied, "before")
	live := set(startFrom(t, copied, "fork"), "3", "4")
	live.Changes = live.Changes.Trimmed(live.Tables)

	late := set(copied, "1", "2", "3", "4", "7")
	late.Tables = Tables{"4": {Budget: 40}, "7": {Budget: 70}}
	late = clearMany(late, "later")
	if got := lostBy(late, live); len(got) < 4 || !slices.Equal(got[:3], []string{"1", "2", "7"}) || !strings.HasPrefix(got[3], "later") {
		t.Errorf("the tables that are taken for lost begin with %v", got[:min(len(got), 4)])
	}
	if got := lostBy(late, clearMany(live, "since")); slices.Contains(got, "4") {
		t.Error("a table comes back that the cluster has cleared since")
	}
}

func TestASettingComesBackThoughItsNodeHasDroppedTheGroupOfTheOneBefore(t *testing.T) {
	copied := startFrom(t, set(startFrom(t, Checkpoint{}, "a"), "7"), "b")
	late := copied
	for i := range maxAncestors {
		late = startFrom(t, late, strconv.Itoa(i))
	}
	if got := lostBy(set(late, "7"), startFrom(t, copied, "fork")); !slices.Equal(got, []string{"7"}) {
		t.Errorf("the tables %v are taken for lost", got)
	}
}
