package record

import (
	"encoding/json"
	"maps"
	"slices"
)

// Coordinators that start from old folders go on from an earlier point than the cluster had reached, so its history forks.
// A node that was out of reach may have settings from the other side of that fork. No clock or counter orders the two sides.
// So each checkpoint says which raft groups it descends from, and where each setting was made.

// A Point is one revision of one raft group.
type Point struct {
	Group    string `json:"group"`
	Revision int64  `json:"revision"`
}

// maxAncestors is how many raft groups may be started while a node is away, before its settings can no longer be placed.
const maxAncestors = 32

// MaxChanges is how many tables a checkpoint's history may name. MaxTables does not bound those that have been cleared.
const MaxChanges = 2 * MaxTables

// Changes has the point at which each table's settings were last made or cleared, unless that is older than every ancestor.
type Changes map[string]Point

// MarshalJSON names each group once, since greetings carry all the changes.
func (cs Changes) MarshalJSON() ([]byte, error) {
	byGroup := map[string]map[string]int64{}
	for table, p := range cs {
		if byGroup[p.Group] == nil {
			byGroup[p.Group] = map[string]int64{}
		}
		byGroup[p.Group][table] = p.Revision
	}
	return json.Marshal(byGroup)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (cs *Changes) UnmarshalJSON(data []byte) error {
	var byGroup map[string]map[string]int64
	if err := json.Unmarshal(data, &byGroup); err != nil {
		return err
	}
	*cs = Changes{}
	for group, revisions := range byGroup {
		for table, revision := range revisions {
			(*cs)[table] = Point{group, revision}
		}
	}
	return nil
}

// A lineage has the last point of each raft group in one history, the earliest first.
type lineage []Point

func (c Checkpoint) lineage() lineage {
	if c.Cluster.Group == "" {
		return c.Cluster.Ancestors
	}
	return append(slices.Clip(c.Cluster.Ancestors), Point{c.Cluster.Group, c.Revision})
}

func (l lineage) index(group string) int {
	return slices.IndexFunc(l, func(p Point) bool { return p.Group == group })
}

func (l lineage) includes(p Point) bool {
	i := l.index(p.Group)
	return i >= 0 && p.Revision <= l[i].Revision
}

// Bequeath returns the ancestors and the changes of a raft group that starts from c.
func (c Checkpoint) Bequeath() ([]Point, Changes) {
	l := c.lineage()
	if len(l) <= maxAncestors {
		return l, c.Changes
	}
	changes := maps.Clone(c.Changes)
	maps.DeleteFunc(changes, func(_ string, p Point) bool { return p.Group == l[0].Group })
	return l[1:], changes
}

// LostBy lists, in order, the tables whose settings c has from beyond the point at which live's history left its own.
// It leaves out those that have been set on live's side too. A checkpoint that is merely old has none.
func (c Checkpoint) LostBy(live Checkpoint) (tables []string) {
	ours, theirs := c.lineage(), live.lineage()
	shared := slices.IndexFunc(ours, func(p Point) bool { return theirs.index(p.Group) >= 0 })
	if shared < 0 || c.Cluster.Group == live.Cluster.Group {
		return nil
	}
	forked := !theirs.includes(ours[len(ours)-1])
	for table, change := range c.Changes {
		present, known := live.Changes[table]
		made := ours.index(change.Group)
		broughtBack := made < 0 // from a third history: Bequeath leaves no change of an ancestor that it drops
		missed := forked && (made >= shared || broughtBack) && !theirs.includes(change) && change != present
		supersedes := !known || ours.includes(present)
		if missed && supersedes {
			tables = append(tables, table)
		}
	}
	slices.Sort(tables)
	return tables
}
