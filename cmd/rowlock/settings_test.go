package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"rowlock/internal/flagvalue"
	"rowlock/lab/local/localtest"
)

func TestAFlagBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	t.Setenv("ROWLOCK_CONFIG", path)
	t.Setenv("ROWLOCK_NAME", "environment")
	t.Setenv("ROWLOCK_LOCK_MEMORY", "2KiB")
	for file, want := range map[string]string{
		"{name: file, lock-memory: 1KiB, dir: 007, join: [a, b]}": "flag 2048 007 [a b]",
		"{dir: d, join: 'a,b'}":                                   "flag 2048 d [a b]",
		"":                                                        `required flag(s) "dir" not set`,
		"dir: d\ndri: d":                                          `node.yaml:2: there is no setting "dri"`,
		"dir: [a, b]":                                             "node.yaml:1: dir takes a plain value",
		"{dir: ~, join: null}":                                    "flag 2048  []",
		"dir: 'null'":                                             "flag 2048 null []",
		"dir: {a: b}":                                             "node.yaml:1: dir takes a plain value",
		"dir: d\n---\njoin: a":                                    "more than one document",
		"---\ndir: d\n---\n":                                      "flag 2048 d []",
		"shards: many":                                            `node.yaml:1: invalid argument "many"`,
	} {
		if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
			t.Fatal(err)
		}
		cmd := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
		f, memory := cmd.Flags(), flagvalue.Size(1)
		name, dir, join := f.String("name", "", ""), f.String("dir", "", ""), f.StringSlice("join", nil, "")
		f.Var(&memory, "lock-memory", "")
		f.Int("shards", 0, "")
		cmd.MarkFlagRequired("dir")
		configurable(cmd)
		flagvalue.IgnorePadding(cmd)
		cmd.RunE = func(*cobra.Command, []string) error { return fmt.Errorf("%s %d %s %v", *name, memory, *dir, *join) }
		cmd.SetArgs([]string{"--name", "flag"})
		if got := cmd.Execute().Error(); !strings.Contains(got, want) {
			t.Errorf("with the file %q: got %q, want %q", file, got, want)
		}
	}
}

// Settings are read in the order of their names, so the mistake is met last.
func TestTheProgramReadsListsFromItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	file := "join: [127.0.0.1:1, 127.0.0.1:2]\netcd:\n- 127.0.0.1:1\n- 127.0.0.1:2\nhttp-names: [a, b]\nzz: 1\n"
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	localtest.WantMistake(t, "node --config "+path, `there is no setting "zz"`)
}

func TestAClustersNameThatNoRequestCouldCarryIsRefused(t *testing.T) {
	for _, name := range []string{"ledger\r", "ledger\n", " ledger"} {
		t.Setenv("ROWLOCK_CLUSTER", name)
		localtest.WantMistake(t, "node --scratch --shards 4 --dir "+t.TempDir(), "line end")
	}
}
