//go:build planted && linux

package chaos

import (
	"encoding/json"
	"flag"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rowlock/lab/planted"
)

var bugs = flag.String("bugs", "testdata/planted/*", "the files of the bugs to plant")

// TestPlantedBugsAreCaught runs a short audit of real processes with each bug in testdata/planted:
//
//	go test -tags planted -run Planted -parallel 4 -v ./lab/chaos
//
// A file there is as package planted says, with these lines too:
//
//	flags FLAGS, for the audit, if it needs more than one node and no faults
//	ledger, if it is in a call or a mode that only the traffic of plain `rowlock-lab chaos` has
//	breaks what must be found: the start of a promise, "scene NAME", or "problem TEXT"
//
// The simulator's bugs will do too, with -bugs '../sim/testdata/planted/*'. They are given every fault for a minute,
// and need not be caught.
func TestPlantedBugsAreCaught(t *testing.T) {
	files, _ := filepath.Glob(*bugs)
	if len(files) == 0 {
		t.Fatal("there are no bugs to plant")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			bug, dir := planted.Read(t, file), t.TempDir()
			output(t, tree, "go", "build", "-buildvcs=false", "-overlay", planted.Overlay(t, bug.Sources), "-o", dir, "./cmd/...")
			if bug.Lines["ledger"] != nil {
				flags := strings.Fields("--seed 1 --nodes 3 --shards 16 --sharded --rate 400 --faults 1 --kinds drain-node")
				wantFound(t, "chaos", runScript(t, dir, flags), bug.Lines["breaks"])
				return
			}
			flags := strings.Fields("--nodes 1 --kinds none --rate 800 --duration 4s " + strings.Join(bug.Lines["flags"], " "))
			if filepath.Dir(file) != "testdata/planted" {
				flags, bug.Lines["breaks"] = strings.Fields("--nodes 3 --rate 800 --duration 1m"), nil
			}
			found := runScript(t, dir, append([]string{"audit", "--tls=false"}, flags...))
			wantFound(t, "the audit", found, bug.Lines["breaks"])
		})
	}
}

func wantFound(t *testing.T, who string, found, wanted []string) {
	t.Logf("%s found %.100q", who, found)
	for _, want := range wanted {
		kind, text, _ := strings.Cut(want, " ")
		if !slices.ContainsFunc(found, func(f string) bool { return strings.HasPrefix(f, kind) && strings.Contains(f, text) }) {
			t.Errorf("%s did not find %q", who, want)
		}
	}
}

func runScript(t *testing.T, dir string, flags []string) (found []string) {
	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "rowlock-lab"), slices.Concat([]string{"chaos"}, flags, []string{"--json", "--dir", filepath.Join(dir, "run")})...)
	var live strings.Builder
	cmd.Stderr = &live
	out, _ := cmd.Output()
	var r Result
	if err := json.Unmarshal(out, &r); err != nil {
		t.Fatalf("the run gave no verdict: %v\n%s", err, &live)
	}
	for _, v := range r.Report.Verdicts {
		if v.Violations > 0 {
			found = append(found, v.Promise)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Report.Scenes)) {
		if r.Report.Scenes[name].Failed > 0 {
			found = append(found, "scene "+name)
		}
	}
	for _, problem := range r.Problems[:min(len(r.Problems), 3)] {
		found = append(found, "problem "+problem)
	}
	return found
}
