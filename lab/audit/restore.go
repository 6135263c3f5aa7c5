//go:build unix

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

func (s settings) backup() string { return filepath.Join(s.dir, "backup.json") }

// restore loses every node with its disk, and starts a new cluster from the backup that was taken before all faults.
// The old clients are killed only once new ones run, so that they can still trust their locks if the new cluster is early.
func (c *conductor) restore(e *event) error {
	e.Shards, e.Down = ^keys(0), c.seeds()
	all, folder := c.processes(), filepath.Join(c.dir, "cluster")
	_, _ = c.up.Process.Kill(), c.up.Wait()
	for _, n := range all {
		_ = syscall.Kill(n.PID, syscall.SIGKILL)
	}
	time.Sleep(100 * ms)
	// With empty folders `rowlock up` founds a cluster, on the old ports, as real machines keep their addresses.
	err := os.Remove(filepath.Join(folder, "cluster.json"))
	for _, n := range all {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder, n.Name)))
	}
	if c.recorder.lie != "no-restore" {
		if out, failed := exec.Command(c.binary, "restore", c.backup(), "--dir", filepath.Join(folder, "n0")).CombinedOutput(); failed != nil {
			err = errors.Join(err, fmt.Errorf("restore: %s", out))
		}
	}
	if err = errors.Join(err, c.startCluster()); err != nil {
		return err
	}
	for i, old := range c.clients {
		err = errors.Join(err, c.startClient(i))
		_, _ = old.Process.Kill(), old.Wait()
	}
	time.Sleep(longLease)
	return err
}
