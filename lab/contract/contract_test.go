//go:build unix && contract

// Package contract tests that a program outside this module can use rowlock by what docs/internals/rules.md names, and nothing else.
package contract

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The program in testdata/outside is a module of its own, which knows only the contract's names and command lines.
func TestAnOutsideProgram(t *testing.T) {
	dir := t.TempDir()
	root, _ := filepath.Abs("../..")
	if err := os.CopyFS(dir, os.DirFS("testdata/outside")); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{
		{"build", "-C", root, "-o", dir, "./cmd/rowlock"},
		{"mod", "init", "outside"},
		{"mod", "edit", "-require", "rowlock@v0.0.0", "-replace", "rowlock=" + root},
		{"run", "-mod=mod", "."},
	} {
		cmd := exec.Command("go", args...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, out)
		}
	}
}
