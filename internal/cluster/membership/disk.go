package membership

import (
	"slices"

	"rowlock/internal/cluster/record"
)

// A Disk is what a node keeps in its data folder. It is written before anyone is told of it.
type Disk struct {
	record.Checkpoint
	// Filled means that the folder has at some time held all that was saved: as a founder's, or by a read from a serving group.
	// Without it the checkpoint may lack a saved change, and the folder counts as empty.
	Filled bool `json:"caught_up,omitempty"`
	// Promised is the highest generation of a plan that it has accepted. It saves nothing for a lower one, unless Lifted is as high.
	Promised uint64 `json:"promised,omitempty"`
	Lifted   uint64 `json:"lifted,omitempty"`
	// Founding goes with its last promise to a plan that makes a new ID, until that is known to have succeeded or failed.
	Founding *Founding `json:"founding,omitempty"`
	// SavedList is the highest record.Coordinators.SavedVersion of its earlier checkpoints, which the present one may not show.
	SavedList int `json:"saved_list,omitempty"`
}

// A Founding is what a later plan must know of an init, or a forced recovery, that may yet take effect.
type Founding struct {
	ID         string `json:"id"`
	Generation uint64 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	// Founders are its coordinators, and those of the earlier such plans that it has yet to supersede.
	Founders []record.Node `json:"founders"`
	// Before are, in a folder, the IDs of the earlier such plans that it has promised. One of those may have taken effect just in time.
	Before []string `json:"before,omitempty"`
}

// mostBefore is how many commands can overtake the one that wins, and leave the folder filled. Greetings carry their IDs.
const mostBefore = record.MaxKeepers

// after returns what a folder keeps of f, if it had promised old until then.
func (f Founding) after(old *Founding) *Founding {
	if old != nil {
		f.Before = append([]string{old.ID}, old.Before[:min(len(old.Before), mostBefore-1)]...)
	}
	return &f
}

// Learn takes in a checkpoint from any source. It ignores one of another cluster, unless that has replaced its own.
func (d Disk) Learn(c record.Checkpoint) Disk {
	switch own := d.Cluster.ID; {
	case own == c.Cluster.ID && (c.After(d.Checkpoint) || d.MissedMove(c)):
		return d.overwrite(c)
	case own == c.Cluster.ID:
		d.Epoch = max(d.Epoch, c.Epoch) // once disks have gone back, the latest checkpoint need not have the highest epoch
	case own != "" && !c.Cluster.Replaces(own):
	case d.Founding != nil && slices.Contains(d.Founding.Before, c.Cluster.ID):
		return Disk{Checkpoint: c, Promised: d.Promised, Founding: d.Founding, Filled: true} // as in the last case, but its later promise stands
	case d.Founding == nil || d.Founding.ID != c.Cluster.ID:
		return Disk{Checkpoint: c, Promised: d.Promised, Founding: d.Founding} // it may have promised a plan that starts from c
	case d.Promised > d.Founding.Generation:
		return Disk{Checkpoint: c, Promised: d.Promised, Filled: true} // likewise
	default:
		return Disk{Checkpoint: c, Filled: true} // it has been there from the start, so there is nothing that it can have lost
	}
	return d
}

// Lacks reports whether the disk has anything to learn from c. It does not look at c's tables.
func (d Disk) Lacks(c record.Checkpoint) bool {
	next := d.Learn(c)
	return next.Cluster.ID != d.Cluster.ID || next.Compare(d.Checkpoint) != 0 || next.Epoch > d.Epoch
}

// generation is the highest that it has heard of.
func (d Disk) generation() uint64 { return max(d.Promised, d.Cluster.Generation) }

// Counts reports whether the checkpoint in this folder counts towards a save (rule 3).
func (d Disk) Counts() bool { return d.Filled && d.Promised <= max(d.Cluster.Generation, d.Lifted) }

func (d Disk) isFilledFor(c record.Checkpoint) bool { return d.Filled && d.Cluster.ID == c.Cluster.ID }

func (d Disk) savedList() int { return max(d.SavedList, d.Coordinators.SavedVersion()) }

// MissedMove reports whether c knows of a finished move that the disk has not seen begin.
func (d Disk) MissedMove(c record.Checkpoint) bool {
	return c.Coordinators.SavedVersion() > d.Coordinators.Version
}

// GivesWayTo reports whether, by rule 11, c shows that the disk's raft group is not to go on.
func (d Disk) GivesWayTo(c record.Checkpoint) bool {
	parted := c.Coordinators.Version == d.Coordinators.Version && !slices.Equal(record.Addrs(c.Coordinators.Nodes), record.Addrs(d.Coordinators.Nodes))
	return c.Cluster.ID == d.Cluster.ID && c.Cluster.Group != d.Cluster.Group && (d.MissedMove(c) || parted && c.After(d.Checkpoint))
}

// Disowns reports whether c is from before a move that the disk knows to have finished (rule 11).
func (d Disk) Disowns(c record.Checkpoint) bool {
	return c.Cluster.ID == d.Cluster.ID && c.Coordinators.Version < d.savedList()
}

// overwrite takes in a checkpoint of its own cluster even if it seems older, and forgets no epoch, no generation and no finished move.
func (d Disk) overwrite(c record.Checkpoint) Disk {
	d.Epoch = max(c.Epoch, d.Epoch)
	if d.Disowns(c) {
		return d
	}
	c.Epoch, d.SavedList = d.Epoch, d.savedList()
	d.Promised, d.Checkpoint = d.generation(), c
	return d
}
