package planted

import (
	"path/filepath"
	"testing"
)

// Catching the bugs of real processes takes idle cores, so CI does not try. It sees only that the code has not left one behind.
func TestEveryBugStillFitsTheCode(t *testing.T) {
	files, _ := filepath.Glob("../*/testdata/planted/*")
	if len(files) == 0 {
		t.Fatal("there are no bugs to plant")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) { Read(t, file) })
	}
}
