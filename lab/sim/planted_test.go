//go:build planted

package sim

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rowlock/lab/planted"
)

// TestPlantedBugsAreCaught builds the simulator once with each bug in testdata/planted, which never touches
// the source tree. Run it with: go test -tags planted -run Planted -v ./lab/sim
//
// A file there is as package planted says. It has the promise that must be seen broken:
//
//	breaks PROMISE
//	seeds N, if the bug seldom shows
//	only NAME, if only the seeds of one test draw what it needs
//	scenario NAME, if it makes a step too long: the test in package world that must catch it
func TestPlantedBugsAreCaught(t *testing.T) {
	files, _ := filepath.Glob("testdata/planted/*")
	if len(files) == 0 {
		t.Fatal("there are no bugs to plant")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			promise, seeds, sources := plant(t, file)
			if promise == string(ShortSteps) {
				wantLongStep(t, sources, seeds)
				return
			}
			test := append(planted.Read(t, file).Lines["only"], "TestEveryPromiseHolds")[0]
			wantBroken(t, sources, test, promise, seeds)
		})
	}
}

// The comparison with PostgreSQL must catch a conflict that is missing, and one too many.
func TestPlantedConflictsDifferFromPostgreSQL(t *testing.T) {
	builds, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"missing-conflict", "needless-conflict"} {
		_, _, sources := plant(t, filepath.Join("testdata/planted", name))
		test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-run", "PostgreSQL", "../..")
		// The flag reaches the build of the nodes too, which must not replace the binary that other tests keep in the user's cache.
		test.Env = append(test.Environ(), "GOFLAGS=-overlay="+planted.Overlay(t, sources), "XDG_CACHE_HOME="+t.TempDir(), "GOCACHE="+strings.TrimSpace(string(builds)), "ROWLOCK_NO_SKIP=1")
		out, _ := test.CombinedOutput()
		caught := regexp.MustCompile(`the contract names no such difference.*\n.*`).Find(out)
		if caught == nil {
			t.Fatalf("%s was not caught:\n%.2000s", name, out)
		}
		t.Logf("%s: %s", name, caught)
	}
}

// wantBroken begins with a small part of the seeds, which is enough for most bugs.
func wantBroken(t *testing.T, sources map[string]string, test, promise, seeds string) {
	all, err := strconv.Atoi(seeds)
	if err != nil {
		t.Fatal(err)
	}
	tests := filepath.Join(t.TempDir(), "sim.test")
	out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", tests, "-overlay", planted.Overlay(t, sources), "-vet=off").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	broke := regexp.MustCompile(`seed \d+, at \S+ s, broke "` + regexp.QuoteMeta(promise) + `".*`)
	for _, part := range []int{all / 20, all / 4, all} {
		out, _ = exec.CommandContext(t.Context(), tests, "-test.run", test, "-test.timeout", "10m", "-seeds", strconv.Itoa(part)).CombinedOutput()
		if caught := broke.FindAll(out, -1); len(caught) > 0 {
			t.Logf("caught %d times with -seeds %d, first by %s", len(caught), part, caught[0])
			return
		}
	}
	t.Fatalf("no seed broke %q:\n%.2000s", promise, out)
}

func wantLongStep(t *testing.T, sources map[string]string, scenario string) {
	out, _ := runMetered(t, sources, scenario, "./world")
	caught := regexp.MustCompile(`a step did \d+ units of work`).FindString(out)
	if caught == "" {
		t.Fatalf("no step passed the bound:\n%.2000s", out)
	}
	t.Log(caught)
}

var (
	bug    = flag.String("bug", "", "the file in testdata/planted for TestBuildWithABug")
	binary = flag.String("binary", "", "the absolute path that it builds")
)

// TestBuildWithABug builds the real binary with one planted bug, for the checker to catch on real processes:
//
//	go test -tags planted -run BuildWithABug ./lab/sim -bug conflicts-ignored -binary $PWD/rowlock-planted
func TestBuildWithABug(t *testing.T) {
	if *bug == "" || *binary == "" {
		t.Skip("it needs -bug and -binary")
	}
	_, _, sources := plant(t, filepath.Join("testdata/planted", *bug))
	overlay := planted.Overlay(t, sources)
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", *binary, "rowlock/cmd/rowlock").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// plant returns the promise that a bug breaks, the seeds to try, and the changed sources by their paths.
func plant(t *testing.T, file string) (promise, seeds string, sources map[string]string) {
	bug := planted.Read(t, file)
	return bug.Lines["breaks"][0], slices.Concat(bug.Lines["seeds"], bug.Lines["scenario"], []string{"500"})[0], bug.Sources
}
