//go:build planted && linux

package chaos

import (
	"encoding/json"
	"flag"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"rowlock/lab/planted"
)

// lastWithAudit has lab/audit as it was last, with a recorder, a checker and a driver of its own.
const lastWithAudit = "abb602b"

var (
	bugs        = flag.String("bugs", "testdata/planted/*", "the files of the bugs to plant")
	besideAudit = flag.Bool("beside-audit", false, "also run lab/audit as it was, and want that it catches no bug which the present checker misses")
)

// TestPlantedBugsAreCaught runs a short audit of real processes with each bug in testdata/planted:
//
//	go test -tags planted -run Planted -parallel 4 -v ./lab/chaos -beside-audit
//
// A file there is as package planted says, with these lines too:
//
//	flags FLAGS, for the audit, if it needs more than one node and no faults
//	ledger, if it is in a call or a mode that only the traffic of plain `rowlock-lab chaos` has
//	breaks what must be found: the start of a promise, "scene NAME", or "problem TEXT"
//	was CHECK, of lab/audit, that must find it under -beside-audit, if any did
//
// The simulator's bugs will do too, with -bugs '../sim/testdata/planted/*' -beside-audit. They are given every fault for a minute,
// and only need to be caught if lab/audit catches them.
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
			if *besideAudit {
				was := runOldAudit(t, bug, dir, flags)
				wantFound(t, "lab/audit", was, bug.Lines["was"])
				if len(was) > 0 && len(found) == 0 {
					t.Error("only lab/audit caught it")
				}
			}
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

// runOldAudit builds lab/audit from its last commit against this tree, which it knows only by the public client and the command line.
func runOldAudit(t *testing.T, bug planted.Bug, dir string, flags []string) (found []string) {
	for file := range strings.FieldsSeq(string(output(t, tree, "git", "ls-tree", "--name-only", lastWithAudit, "lab/audit/"))) {
		if path, _ := filepath.Abs(filepath.Join(tree, file)); strings.HasSuffix(file, ".go") {
			source := string(output(t, tree, "git", "show", lastWithAudit+":"+file))
			// "rowlock restore" has since come to need a word about fences.
			bug.Sources[path] = strings.ReplaceAll(source, `"restore", c.backup(),`, `"restore", c.backup(), "--no-storage-keeps-fences",`)
		}
	}
	output(t, tree, "go", "build", "-buildvcs=false", "-overlay", planted.Overlay(t, bug.Sources), "-o", dir, "./lab/audit")
	old := strings.NewReplacer("--kinds none", "--faults ^$", "--kinds restore", "--restore --faults restore", "--kinds", "--faults").Replace(strings.Join(flags, " "))
	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "audit"), append(strings.Fields(old), "--tls=false", "--binary", filepath.Join(dir, "rowlock"))...)
	cmd.Env = append(cmd.Environ(), "TMPDIR="+dir)
	out, err := cmd.CombinedOutput()
	for _, match := range regexp.MustCompile(`broken: (.*)`).FindAllSubmatch(out, -1) {
		found = append(found, string(match[1]))
	}
	if err != nil && found == nil {
		found = []string{"failed: " + string(out[max(0, len(out)-300):])}
	}
	return found
}
