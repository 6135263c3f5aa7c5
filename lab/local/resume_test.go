package local_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
)

// A stopped cluster's ports can go to another. Here a copy of its folder names the ports of a cluster that still runs.
func TestOtherShardsAreRefusedThoughThePortsAreTaken(t *testing.T) {
	t.Parallel()
	running, dir := filepath.Dir(localtest.Start(t, local.Config{}).Nodes()[0].Dir), t.TempDir()
	for _, file := range []string{"layout.json", "n0/node.json"} {
		data, err := os.ReadFile(filepath.Join(running, file))
		if err = errors.Join(err, os.MkdirAll(filepath.Join(dir, "n0"), 0o700), os.WriteFile(filepath.Join(dir, file), data, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	_, err := local.Start(t.Context(), local.Config{Nodes: 1, Shards: 3, Dir: dir, Binary: localtest.Binary(t)})
	if err == nil || !strings.Contains(err.Error(), "has 64 shards, not 3") {
		t.Error(err)
	}
}
