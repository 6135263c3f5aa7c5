package local

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFullDiskExcusesAFailureOfEtcd(t *testing.T) {
	for cause, broken := range map[string]bool{
		"tocommit(9) is out of range":                           true,
		`cannot open "db": no such file or directory`:           true,
		`failed to commit tx: "db": no space left on device`:    false,
		"failed to save Raft hard state: write: file too large": false,
	} {
		var log bytes.Buffer
		for _, handler := range []slog.Handler{slog.NewTextHandler(&log, nil), slog.NewJSONHandler(&log, nil)} {
			log.Reset()
			slog.New(handler).With("node", "n0").Error("this node gives up its vote", "why", errors.New("its etcd member has failed: "+cause))
			path := filepath.Join(t.TempDir(), "n0.log")
			if err := os.WriteFile(path, log.Bytes(), 0o600); err != nil {
				t.Fatal(err)
			}
			c := &Cluster{nodes: []*process{{Node: Node{Name: "n0", Log: path}}}}
			if err := c.Broken(); (err != nil) != broken {
				t.Errorf("got %v for %s", err, &log)
			}
		}
	}
}

func TestADataRaceInANodeIsAFailure(t *testing.T) {
	path := filepath.Join(t.TempDir(), "n0.log")
	log := "serving\n==================\nWARNING: DATA RACE\nWrite at 0x00c000012345 by goroutine 7:\n==================\nstopped\n"
	if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	if c := (&Cluster{nodes: []*process{{Node: Node{Name: "n0", Log: path}}}}); c.Broken() == nil {
		t.Error("it has gone unnoticed")
	}
}
