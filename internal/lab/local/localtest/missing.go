package localtest

import (
	"os"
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
