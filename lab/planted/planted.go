// Package planted builds the source tree with a bug in it, without touching the tree, so that a test can show that a checker catches it.
//
// A bug is a file. It has comments, lines that say how to catch it, which are its test's to define, and lines to replace:
//
//	in PATH, from the root of the tree
//	- text that occurs there once
//	+ what takes its place
package planted

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A Bug is what its file says.
type Bug struct {
	Lines   map[string][]string // by their first word, and without it
	Sources map[string]string   // as they are with the bug, by their absolute paths
}

// Read is for tests in a package two folders below the root.
func Read(t testing.TB, file string) Bug {
	t.Helper()
	read := func(path string) string {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	bug := Bug{map[string][]string{}, map[string]string{}}
	var path, old string
	for line := range strings.Lines(read(file)) {
		switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); word {
		case "in":
			path, _ = filepath.Abs(filepath.Join("../..", rest))
			bug.Sources[path] = read(path)
		case "-":
			old = rest
		case "+":
			if n := strings.Count(bug.Sources[path], old); n != 1 {
				t.Fatalf("the bug no longer fits: %s has %q %d times", path, old, n)
			}
			bug.Sources[path] = strings.Replace(bug.Sources[path], old, rest, 1)
		default:
			bug.Lines[word] = append(bug.Lines[word], rest)
		}
	}
	return bug
}

// Overlay returns a file for the go command's flag -overlay, by which sources stand in for those on disk.
func Overlay(t testing.TB, sources map[string]string) string {
	t.Helper()
	write := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replace := map[string]string{}
	for path, source := range sources {
		replace[path] = write([]byte(source))
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replace})
	return write(encoded)
}
