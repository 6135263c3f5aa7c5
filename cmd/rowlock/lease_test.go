package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rowlock/lab/local/localtest"
)

func TestAQuickLeaseOutlivesAFullStopAndARestore(t *testing.T) {
	t.Parallel()
	dir, restored, backup := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "backup.json")
	up := startUp(t, dir, "--nodes", "1")
	localtest.WantMistake(t, "lease 79ms --addr "+up.nodes()[0].Addr, "from 80ms to 3s")
	up.ask("lease", "80ms")
	up.ask("backup", backup)
	if err := up.Process.Signal(syscall.SIGTERM); err != nil || up.Wait() != nil {
		t.Fatalf("it did not stop cleanly: %v", err)
	}
	mustRun(t, "restore", backup, "--dir", filepath.Join(restored, "n0"), "--above-fence", "1")
	for _, dir := range []string{dir, restored} {
		if got := startUp(t, dir, "--nodes", "1").ask("lease"); strings.TrimSpace(got) != "80ms" {
			t.Errorf("the lease is %s", got)
		}
	}
}
