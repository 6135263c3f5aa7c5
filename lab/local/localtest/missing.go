package localtest

import (
	"os"
	"os/exec"
	"testing"
)

// Missing skips a test that needs something from outside Go, or fails it if ROWLOCK_NO_SKIP is 1.
func Missing(t testing.TB, what any) {
	t.Helper()
	if os.Getenv("ROWLOCK_NO_SKIP") == "1" {
		t.Fatal(what)
	}
	t.Skip(what)
}

// Tool returns the path of a program that Go does not bring, unless it is Missing.
func Tool(t testing.TB, program, debianPackages string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		Missing(t, "this test needs "+program+": apt-get install "+debianPackages)
	}
	return path
}
