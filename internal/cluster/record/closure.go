package record

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// A Closure says whether a cluster is closed to all but the recovery of its databases. The zero Closure is open.
type Closure struct {
	Closed bool   `json:"closed,omitempty"`
	Count  uint64 `json:"count"` // rises when the cluster closes, and whenever prepared locks are given up
}

// Next returns the closure that follows c, under another name.
func (c Closure) Next() Closure { return Closure{Closed: true, Count: c.Count + 1} }

// Name is what an operator calls the latest closure, in force or not. It is another in each raft group,
// because the locks that a recovery has prepared may have ended with the group before.
func (c Closure) Name(cluster Cluster) string {
	digest := sha256.Sum256(fmt.Append(nil, cluster.Group, " ", c.Count))
	return hex.EncodeToString(digest[:6])
}

// InForce returns the Name, or nothing if the cluster is open.
func (c Closure) InForce(cluster Cluster) string {
	if !c.Closed {
		return ""
	}
	return c.Name(cluster)
}
