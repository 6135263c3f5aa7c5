//go:build known

package known

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rowlock/lab/suite"
)

// Each has a process of its own, since it may fail by a panic or a hang.
func TestEveryKnownIssueStillFails(t *testing.T) {
	for _, issue := range find(t) {
		t.Run(issue.Test, func(t *testing.T) {
			t.Parallel()
			cmd := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-v", "-tags", "long", "-timeout", "5m", "-run", "^"+issue.Test+"$")
			cmd.Dir, cmd.Env = issue.Dir, append(os.Environ(), suite.KnownIssues+"=1")
			out, err := cmd.CombinedOutput()
			switch {
			case !strings.Contains(string(out), "=== RUN   "+issue.Test+"\n"):
				t.Fatalf("it did not run:\n%s", out)
			case err != nil:
				t.Logf("it fails, as expected: %s", complaint.Find(out))
			case strings.Contains(string(out), "--- SKIP: "+issue.Test+" "):
				t.Skipf("%s", complaint.Find(out))
			case issue.ByTiming:
				t.Log("it passed this time, which depends on timing")
			default:
				t.Fatal("it passes. If its bug is fixed, remove its mark, and its line in the README's known issues")
			}
		})
	}
}

// complaint finds the first thing that a test said.
var complaint = regexp.MustCompile(`(\w+\.go:\d+|panic): .{0,200}`)
