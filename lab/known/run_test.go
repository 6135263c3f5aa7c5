//go:build known

package known

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"rowlock/lab/suite"
)

// Each has a process of its own, since it may fail by a panic or a hang.
func TestEveryKnownIssueStillFails(t *testing.T) {
	builds := map[string]func() (string, error){} // by the package's folder
	for _, issue := range find(t) {
		if builds[issue.Dir] == nil {
			builds[issue.Dir] = buildOnce(t, issue.Dir)
		}
		build := builds[issue.Dir]
		t.Run(issue.Test, func(t *testing.T) {
			t.Parallel()
			tests, err := build()
			if err != nil {
				t.Fatal(err)
			}
			cmd := exec.CommandContext(t.Context(), tests, "-test.v", "-test.timeout", "5m", "-test.run", "^"+issue.Test+"$")
			cmd.WaitDelay = 30 * time.Second // a test that has died can leave a child behind that holds its output open
			cmd.Dir, cmd.Env = issue.Dir, append(os.Environ(), suite.KnownIssues+"=1")
			out, _ := cmd.CombinedOutput()
			switch {
			case !strings.Contains(string(out), "=== RUN   "+issue.Test+"\n"):
				t.Fatalf("it did not run:\n%s", out)
			case !cmd.ProcessState.Success():
				t.Logf("it fails, as expected: %s", complaint.Find(out))
			case strings.Contains(string(out), "--- SKIP: "+issue.Test+" "):
				t.Skipf("%s", complaint.Find(out))
			case issue.ByTiming:
				t.Log("it passed this time, which depends on timing")
			default:
				t.Fatal("it passes. If its bug is fixed, remove its mark, and its line in docs/known-issues.md")
			}
		})
	}
}

// buildOnce returns a function that builds the tests of a package when it is first called, and returns their binary.
func buildOnce(t *testing.T, dir string) func() (string, error) {
	tests := filepath.Join(t.TempDir(), "known.test")
	return sync.OnceValues(func() (string, error) {
		if out, err := exec.CommandContext(t.Context(), "go", "test", "-C", dir, "-c", "-tags", "long", "-o", tests).CombinedOutput(); err != nil {
			return "", fmt.Errorf("go test -c: %w\n%s", err, out)
		}
		return tests, nil
	})
}

// complaint finds the first thing that a test said.
var complaint = regexp.MustCompile(`(\w+\.go:\d+|panic): .{0,200}`)
