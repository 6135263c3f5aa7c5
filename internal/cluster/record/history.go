package record

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Coordinators that start from old folders go on from an earlier point than the cluster had reached, so its history forks.
// A node that was out of reach may have settings from the other side of that fork. No counter orders the two sides.
// So each checkpoint says which raft groups it descends from, and where each setting was made.

// A Point is one revision of one raft group.
type Point struct {
	Group    string `json:"group"`
	Revision int64  `json:"revision"`
}

// NameGroup returns the name of a raft group that follows c's ancestors. It ends in the time, in seconds since 1970, or a later one than theirs.
func (c Cluster) NameGroup(maker string, generation uint64, now int64) string {
	for _, p := range c.Ancestors {
		now = max(now, p.groupBegan()+1)
	}
	return fmt.Sprintf("%s/%s-%d@%d", c.ID, maker, generation, now)
}

// GroupIsUndated reports whether a release from before NameGroup began c's group.
func (c Cluster) GroupIsUndated() bool {
	return c.Group != "" && Point{Group: c.Group}.groupBegan() == 0
}

func (p Point) groupBegan() int64 {
	seconds, _ := strconv.ParseInt(p.Group[strings.LastIndex(p.Group, "@")+1:], 10, 64) // 0 if an earlier release named it
	return seconds
}

// compare orders points by time. Those of two histories it orders only as well as the clocks did.
func (p Point) compare(other Point) int {
	if p.Group == other.Group {
		return cmp.Compare(p.Revision, other.Revision)
	}
	return cmp.Compare(p.groupBegan(), other.groupBegan())
}

// maxAncestors is how many raft groups may be started while a node is away, before its settings can no longer be placed.
const maxAncestors = 32

// MaxChanges is how many tables a checkpoint's history may name. MaxTables does not bound those that have been cleared.
const MaxChanges = 2 * MaxTables

// Changes has the point at which each table's settings were last made or cleared, unless that is older than every ancestor.
type Changes map[string]Point

// summaryPrefix and a group's name make an entry of Changes that stands for tables which were cleared in that group, and whose names
// there was no room for. It has the latest of their points, and is stored like a table that was cleared.
const summaryPrefix = "cleared/"

func isSummary(table string) bool { return strings.HasPrefix(table, summaryPrefix) }

// Trimmed returns cs itself, or if it is over MaxChanges, a copy with summaries for the tables that were cleared longest ago.
func (cs Changes) Trimmed(set Tables) Changes {
	if len(cs) <= MaxChanges {
		return cs
	}
	type clearing struct {
		table string
		Point
	}
	var cleared []clearing
	for table, p := range cs {
		if _, isSet := set[table]; !isSet && !isSummary(table) {
			cleared = append(cleared, clearing{table, p})
		}
	}
	slices.SortFunc(cleared, func(a, b clearing) int { return cmp.Or(a.compare(b.Point), cmp.Compare(a.Group, b.Group)) })
	const forSummaries = 2 * maxAncestors
	trimmed := maps.Clone(cs)
	for _, old := range cleared[:min(len(cs)-MaxChanges+forSummaries, len(cleared))] {
		delete(trimmed, old.table)
		if summary := summaryPrefix + old.Group; old.Revision >= trimmed[summary].Revision {
			trimmed[summary] = old.Point
		}
	}
	return trimmed
}

// summaries returns their points, the earliest first.
func (cs Changes) summaries() (points []Point) {
	for table, p := range cs {
		if isSummary(table) {
			points = append(points, p)
		}
	}
	slices.SortFunc(points, Point.compare)
	return points
}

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

// LostBy returns the changes that c has from beyond the point at which live's history left its own. A checkpoint that is merely old has none.
// It leaves out the tables that have been set on live's side too, or been brought back from a later history than c's.
func (c Checkpoint) LostBy(live Checkpoint) Changes {
	f := fork{ours: c.lineage(), theirs: live.lineage()}
	f.shared = slices.IndexFunc(f.ours, func(p Point) bool { return f.theirs.index(p.Group) >= 0 })
	if f.shared < 0 || c.Cluster.Group == live.Cluster.Group || f.theirs.includes(f.ours[len(f.ours)-1]) {
		return nil
	}
	lost, unnamed := Changes{}, live.Changes.summaries()
	for table, change := range c.Changes {
		var rivals []Point
		if present, known := live.Changes[table]; known {
			rivals = []Point{present}
		} else if _, isSet := live.Tables[table]; !isSet {
			rivals = unnamed
		}
		if !isSummary(table) && f.theyMissed(change) && !slices.ContainsFunc(rivals, func(p Point) bool { return !f.supersedes(change, p) }) {
			lost[table] = change
		}
	}
	// A table needs no name to show that it was cleared: c has seen it set, and has no settings for it.
	if cleared := slices.DeleteFunc(c.Changes.summaries(), func(p Point) bool { return !f.theyMissed(p) }); len(cleared) > 0 {
		for table := range live.Tables {
			_, isSet := c.Tables[table]
			_, isNamed := c.Changes[table]
			if present, known := live.Changes[table]; !isSet && !isNamed && (!known || f.weSaw(present)) {
				lost[table] = cleared[len(cleared)-1]
			}
		}
	}
	return lost
}

// A fork is two histories with a common beginning, of which each may have dropped more or less.
type fork struct {
	ours, theirs lineage
	shared       int // the first of ours that they have too
}

// theyMissed reports that of one of our changes. One from none of our groups was brought back: Bequeath leaves none of an ancestor that it drops.
func (f fork) theyMissed(change Point) bool {
	made := f.ours.index(change.Group)
	return (made >= f.shared || made < 0) && !f.theirs.includes(change)
}

// weSaw reports whether one of their changes is from before the fork.
func (f fork) weSaw(present Point) bool {
	return f.ours.includes(present) || f.theirs[:f.theirs.index(f.ours[f.shared].Group)].includes(present)
}

// supersedes lets the clocks decide only between two lost histories. So a wrong one cannot undo what the live cluster has set.
func (f fork) supersedes(change, present Point) bool {
	broughtBack := !f.theirs.includes(present)
	return change != present && (f.weSaw(present) || broughtBack && change.compare(present) > 0)
}
