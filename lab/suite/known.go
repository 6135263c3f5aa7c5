package suite

import (
	"os"
	"testing"
)

// KnownIssues is the environment variable that, set to 1, lets the tests of known issues run. Without it they skip.
const KnownIssues = "ROWLOCK_KNOWN_ISSUES"

// KnownIssue marks a test as expected to fail, every time, for a bug that docs/known-issues.md describes.
// Package known runs it, and fails once it passes, so that the mark goes with the bug.
func KnownIssue(t testing.TB) {
	t.Helper()
	if os.Getenv(KnownIssues) != "1" {
		t.Skip("a known issue, expected to fail: run it with " + KnownIssues + "=1")
	}
}

// KnownIssueByTiming is [KnownIssue] for a test whose outcome depends on real time or on the scheduler.
// Package known reports its outcome, and accepts either.
func KnownIssueByTiming(t testing.TB) {
	t.Helper()
	KnownIssue(t)
}
