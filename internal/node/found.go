package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/folder"
	"rowlock/internal/keyspace"
	"rowlock/internal/placement"
	"rowlock/internal/placement/record"
)

const (
	// A founder listens this long for a cluster that it has forgotten, whose coordinators greet it every knockEvery.
	listenFirst = 1500 * time.Millisecond
	knockEvery  = 400 * time.Millisecond
	// witnesses is the most nodes without a cluster that a founder waits for. A cluster's own
	// nodes never count, so with Expect above one not even a founder that is cut off founds another.
	witnesses = 4

	restoreFile = "restore.json"
)

// Restore prepares an unused data folder, so that the node that founds a cluster in it starts from b.
func Restore(dir string, b record.Backup) error {
	release, err := folder.Claim(dir)
	if err != nil {
		return err
	}
	defer release()
	if _, err := os.Stat(filepath.Join(dir, identityFile)); err == nil {
		return fmt.Errorf("%s already belongs to a cluster: restore into an empty folder", dir)
	}
	return folder.Write(filepath.Join(dir, restoreFile), b)
}

// discover returns once the node knows where its cluster's etcd is, having founded the cluster if it must.
func (n *node) discover(ctx context.Context) error {
	began, told := time.Now(), false
	for pause := 10 * time.Millisecond; ; pause = min(pause*5/4, 400*time.Millisecond) {
		if _, err := n.directory.greet(ctx, n.cfg.Join); err != nil {
			return err
		}
		if n.directory.identity().Cluster != "" {
			return nil
		}
		listened := n.cfg.New || time.Since(began) > listenFirst
		if len(n.cfg.Etcd) > 0 || len(n.cfg.Join) == 0 && listened && n.directory.waiting() >= min(n.cfg.Expect-1, witnesses) {
			return n.found(ctx)
		}
		if !told && time.Since(began) > 2*listenFirst {
			n.log.Warn("waiting for other nodes", "join", n.cfg.Join, "expect", n.cfg.Expect)
			told = true
		}
		if err := clock.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// found creates a cluster. In an external etcd that holds one already, it changes nothing.
func (n *node) found(ctx context.Context) error {
	from := record.Backup{Shards: cmp.Or(n.cfg.Shards, keyspace.DefaultShards), Tables: record.Tables{record.Default: n.cfg.Defaults}}
	if _, err := folder.Read(filepath.Join(n.cfg.Dir, restoreFile), &from); err != nil {
		return err
	}
	cluster := record.Cluster{ID: rand.Text()[:12], Shards: from.Shards, Secret: make([]byte, 32), Expect: n.cfg.Expect, Floor: from.Epoch}
	rand.Read(cluster.Secret)
	roster := record.Roster{External: n.cfg.Etcd}
	if len(n.cfg.Etcd) == 0 {
		cluster.Founder, roster.Nodes = n.self.Addr, []record.Node{n.self}
		if err := n.keeper.Found(cluster.ID); err != nil {
			return fmt.Errorf("cannot start etcd: %w", err)
		}
		n.store.SetMembers([]string{n.self.Etcd})
	}
	err := n.insist(ctx, func(ctx context.Context) (err error) {
		if err = placement.Found(ctx, n.store, cluster, from.Tables, roster); err == nil {
			cluster, err = placement.ReadCluster(ctx, n.store)
		}
		return err
	})
	if err != nil {
		return err
	}
	n.directory.setRoster(roster)
	if err := n.directory.belong(cluster); err != nil {
		return err
	}
	// A backup founds one cluster: a second would use its epochs again.
	if err := os.Remove(filepath.Join(n.cfg.Dir, restoreFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
