// Package localtest starts real clusters for tests.
package localtest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"rowlock/lab/local"
)

// Binary returns the path of a rowlock binary built from the tree under test.
func Binary(t testing.TB) string { return built(t, Build) }

// RacingBinary is Binary, but built with the race detector if the test is. Such nodes are several times slower.
func RacingBinary(t testing.TB) string {
	if info, _ := debug.ReadBuildInfo(); info == nil || !slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return Binary(t)
	}
	return built(t, buildRacing)
}

// Lab returns the path of a rowlock-lab binary built from the tree under test.
func Lab(t testing.TB) string { return built(t, buildLab) }

func built(t testing.TB, build func() (string, error)) string {
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var (
	// Build is Binary for a TestMain.
	Build       = sync.OnceValues(func() (string, error) { return build("rowlock") })
	buildLab    = sync.OnceValues(func() (string, error) { return build("rowlock-lab") })
	buildRacing = sync.OnceValues(func() (string, error) { return build("rowlock", "-race") })
)

// build keeps one binary of a command for each source tree, so that the tests of many packages link it once:
// go build leaves alone a binary that is up to date.
func build(command string, flags ...string) (string, error) {
	mod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	tree := filepath.Dir(strings.TrimSpace(string(mod)))
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	dir := filepath.Join(cache, "rowlock-test", fmt.Sprintf("%.8x", sha256.Sum256([]byte(tree))))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := fileutil.LockFile(filepath.Join(dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(dir, command+strings.Join(flags, ""))
	cmd := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{"./cmd/" + command})...)
	cmd.Dir = tree
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, out)
	}
	// go test reuses a result until a folder that the test has read changes, so read the binary's sources.
	for _, top := range []string{"cmd", "internal", "lab"} {
		filepath.WalkDir(filepath.Join(tree, top), func(string, os.DirEntry, error) error { return nil })
	}
	return path, nil
}

// Start runs a cluster until the test ends. Binary, Dir and Nodes (1) have defaults.
// The test fails if a node has hung while it stopped, or its etcd has failed though it had room.
// If the test fails, the end of each node's log is shown.
func Start(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	cfg.Nodes = max(cfg.Nodes, 1)
	t.Cleanup(func() {
		if t.Failed() {
			showLogs(t.Logf, cfg.Dir)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := local.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Stop()
		if err := c.Broken(); err != nil {
			t.Error(err)
		}
	})
	return c
}

// Share is Start for a TestMain: it sets *shared for as long as the tests run. It exits unless they pass.
func Share(m *testing.M, shared **local.Cluster, cfg local.Config) {
	// Tests that share a cluster mostly sleep, so even two cores can carry six at once.
	flag.Set("test.parallel", strconv.Itoa(max(6, runtime.GOMAXPROCS(0))))
	if err := share(m, shared, cfg); err != nil {
		log.Fatal(err)
	}
}

func share(m *testing.M, shared **local.Cluster, cfg local.Config) (err error) {
	if cfg.Binary, err = Build(); err != nil {
		return err
	}
	if cfg.Dir, err = os.MkdirTemp("", "rowlock-test"); err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Dir)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if *shared, err = local.Start(ctx, cfg); err == nil {
		defer (*shared).Stop()
		if m.Run() != 0 {
			err = errors.New("tests failed")
		}
		err = errors.Join(err, (*shared).Broken())
	}
	if err != nil {
		showLogs(log.Printf, cfg.Dir)
	}
	return err
}

func showLogs(logf func(string, ...any), dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range logs[:min(len(logs), 10)] {
		data, _ := os.ReadFile(path)
		lines := bytes.SplitAfter(data, []byte("\n"))
		logf("%s:\n%s", filepath.Base(path), bytes.Join(lines[max(0, len(lines)-40):], nil))
	}
}
