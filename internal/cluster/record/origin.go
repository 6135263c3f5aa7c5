package record

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// An Origin names the backup that a cluster was founded from. It is zero if there was none.
type Origin struct {
	Digest string `json:"digest"` // of the shards and the settings
	Epoch  uint64 `json:"epoch"`
	Closed bool   `json:"closed,omitempty"`
}

// Origin returns that of a cluster which is founded from b.
func (b Backup) Origin() Origin {
	data, _ := json.Marshal(Backup{Shards: b.Shards, Tables: b.Tables}) // plain data, and a map's keys are sorted
	digest := sha256.Sum256(data)
	return Origin{hex.EncodeToString(digest[:16]), b.Epoch, b.Closed}
}

// Covers reports whether a cluster of this origin began with all that b holds.
// One file that is restored into several folders leaves another epoch in each.
func (o Origin) Covers(b Backup) bool {
	return o.Digest == b.Origin().Digest && o.Epoch >= b.Epoch && (o.Closed || !b.Closed)
}

// Found returns the first checkpoint of a new cluster: from the backup, unless that is nil. The shards and the defaults
// are the operator's, and zero where left out. They may not contradict the backup, since one of the two would be ignored.
func Found(name string, coordinators []Node, shards int, defaults Settings, from *Backup) (Checkpoint, error) {
	empty, err := Empty(shards, defaults)
	if err != nil || from == nil {
		return empty.First(name, coordinators), err
	}
	saved := from.Tables.Of(Default)
	for _, flag := range []struct {
		name         string
		given, saved int
	}{{"shards", shards, from.Shards}, {"budget", defaults.Budget, saved.Budget}, {"exact-limit", defaults.ExactLimit, saved.ExactLimit}} {
		if flag.given != 0 && flag.given != flag.saved {
			return Checkpoint{}, fmt.Errorf("--%s is %d, but the backup that was restored has %d: leave that flag out", flag.name, flag.given, flag.saved)
		}
	}
	if defaults.Adaptive && !saved.Adaptive {
		return Checkpoint{}, fmt.Errorf("--adaptive is given, but the backup that was restored has a budget of %d: leave that flag out", saved.Budget)
	}
	first := from.First(name, coordinators)
	first.Cluster.Origin = from.Origin()
	return first, nil
}
