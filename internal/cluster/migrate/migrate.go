// Package migrate reads the data folders of earlier releases.
//
//	written by           node.json has                         its settings and epochs are
//	before 0.1.0         a cluster's ID, and a roster          in a member of etcd that outlived its process (etcd.go)
//	0.1.0, until keepers a checkpoint that names no keepers    in that checkpoint
//	until c4073806       no absent keepers, an undated group   in that checkpoint
//
// Each node migrates its own folder, and the result is the same whatever the others have. The first start then needs
// the keepers' quorum like any other, and takes the latest of what they have. If that may not name every keeper, it needs an operator too.
package migrate

import (
	"errors"
	"fmt"
	"strings"

	"rowlock/internal/cluster/membership"
	"rowlock/internal/cluster/record"
	"rowlock/internal/folder"
)

// Keepers returns c with keepers, if it has none. A change was saved by a majority of the coordinators, so those are the keepers.
// It marks them as partial if c cannot name all that a full start should wait for. single says that no other node can join the cluster.
func Keepers(c record.Checkpoint, single bool) record.Checkpoint {
	if list := c.Coordinators; len(c.Keepers.Nodes) == 0 {
		if c.Keepers = record.FirstKeepers(list.Before()); list.Moving() {
			c.Keepers = c.Keepers.Begin(list.Nodes)
		}
	}
	const firstDrop = 2 // one version begins a change, and the next finishes it
	mayHaveDropped, mayHaveSecond := c.Keepers.Version >= firstDrop, len(c.Keepers.All()) == 1 && !single
	c.Keepers.Partial = c.Cluster.GroupIsUndated() && (mayHaveDropped || mayHaveSecond)
	return c
}

// An identity is node.json from before 0.1.0, when clusters had no names and chose their own coordinators.
type identity struct {
	Cluster string `json:"cluster"`
	TLS     bool   `json:"tls"`
	Roster  struct {
		Nodes    []record.Node `json:"nodes"`
		Retiring []record.Node `json:"retiring"`
		External []string      `json:"external"`
	} `json:"roster"`
}

// Folder returns what such a folder holds, for a cluster that is now to have the name, and whether that uses TLS. It changes nothing in it.
// A folder without a member of etcd only says where the coordinators are, and counts as empty.
func Folder(path, etcdDir, name string) (d membership.Disk, tls bool, _ error) {
	var old identity
	if _, err := folder.Read(path, &old); err != nil {
		return d, false, err
	} else if old.Cluster == "" || len(old.Roster.Nodes)+len(old.Roster.External) == 0 {
		return d, false, errors.New("it names no cluster, or does not say where that is")
	}
	d.Cluster.ID = name + "/" + old.Cluster
	d.Coordinators = record.Coordinators{Version: 1, Nodes: old.Roster.Nodes}
	d.Keepers = record.FirstKeepers(record.Union(old.Roster.Nodes, old.Roster.Retiring))
	m, err := readMember(etcdDir)
	if err != nil || m.cluster.ID == "" {
		return d, old.TLS, err
	} else if m.cluster.ID != old.Cluster {
		return d, false, fmt.Errorf("it is for the cluster %s, and its etcd for %s", old.Cluster, m.cluster.ID)
	}
	// Raft orders logs by the term and the index of their last entries, as checkpoints are ordered by generation and revision.
	d.Cluster.Group, d.Cluster.Generation, d.Revision = groupOf(d.Cluster.ID, m.term), m.term, int64(m.index)
	d.Cluster.Shards = m.cluster.Shards
	d.Epoch, d.Tables, d.Filled = m.epoch, m.tables, true
	return d, old.TLS, nil
}

func groupOf(id string, term uint64) string { return fmt.Sprintf("%s/term-%d", id, term) }

// Named gives d another name, if it is still as Folder returned it. Until then its name is only that of a flag, which may have been mistyped.
func Named(d membership.Disk, name string) membership.Disk {
	c := &d.Cluster
	id := name + strings.TrimPrefix(c.ID, c.Name())
	switch {
	case c.ID == "" || d.Promised > 0:
	case c.Group == groupOf(c.ID, c.Generation):
		c.ID, c.Group = id, groupOf(id, c.Generation)
	case c.Shards == 0:
		c.ID = id
	}
	return d
}
