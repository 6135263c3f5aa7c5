package localtest

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Patience is how long a test waits for what should take a few seconds. Benchmarks say how many.
const Patience = time.Minute

// Eventually waits until something holds.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Since(began) > Patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// WantMistake runs the binary, which must fail with one line that contains want.
func WantMistake(t testing.TB, line, want string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, Binary(t), strings.Fields(line)...).CombinedOutput()
	if err == nil || strings.Count(string(out), "\n") != 1 || !strings.Contains(string(out), want) {
		t.Errorf("%s: ended with %v and printed %q, want one line with %q", line, err, out, want)
	}
}
