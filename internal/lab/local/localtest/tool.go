package localtest

import (
	"os"
	"os/exec"
	"testing"
)

// Tool returns the path of a program that Go does not bring. Without it the test is skipped, or fails if ROWLOCK_NO_SKIP=1.
func Tool(t testing.TB, program, debianPackage string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		stop := t.Skipf
		if os.Getenv("ROWLOCK_NO_SKIP") == "1" {
			stop = t.Fatalf
		}
		stop("this test needs %s: apt-get install %s", program, debianPackage)
	}
	return path
}
