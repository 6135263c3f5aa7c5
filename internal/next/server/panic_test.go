//go:build next

package server

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"rowlock/internal/clock"
	"rowlock/internal/next/owner"
)

// recovering calls f as net/http calls a handler.
func recovering(f func()) (p any) {
	defer func() { p = recover() }()
	f()
	return nil
}

// The rig checks at its end that its bystander still holds its key, and that the node still answers.
func TestAPanicWhileLookingCostsOnlyItsRequest(t *testing.T) {
	r := newRig(t)
	for i, look := range []func(){
		func() { r.server.Look(func(*owner.Owner, clock.Time) { panic("planted") }) },
		func() { _ = r.server.Survey(t.Context(), &owner.Survey{}, func() { panic("planted") }) },
	} {
		if p := recovering(look); p != "planted" {
			t.Errorf("look %d ended with %v", i, p)
		}
		r.must(r.server.Survey(t.Context(), &owner.Survey{Holdings: true}, func() {}))
	}
}

func TestAPanicWhileChangingLocksEndsTheNode(t *testing.T) {
	const child = "ROWLOCK_TEST_PANICS"
	if os.Getenv(child) != "" {
		s := New(Config{Shards: 1, LockMemory: 1 << 20})
		defer s.Close()
		recovering(func() { s.Each(func(*owner.Owner, clock.Time) { panic("planted") }) })
		return
	}
	cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "panic: planted") {
		t.Errorf("it ended with %v: %s", err, out)
	}
}
