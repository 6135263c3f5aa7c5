//go:build linux && flood

package chaos

import (
	"io"
	"testing"

	"rowlock/lab/cores"
	"rowlock/lab/local/localtest"
)

// Its owners have a sixth of a core only if nothing else runs there, so it needs the machine to itself.
func TestBreaksAtAFloodedOwnerWithASixthOfACoreAbortNobody(t *testing.T) {
	if len(cores.Allowed()) < 16 {
		t.Skip("it needs 16 cores")
	}
	r, err := Flood{Config: Config{Binary: localtest.Binary(t), Lab: localtest.Lab(t), Dir: t.TempDir(), Live: io.Discard}, Cores: cores.Allowed()[:16]}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !r.Held() {
		t.Error(r)
	}
}
