//go:build planted

package sim

import (
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rowlock/lab/planted"
)

var (
	promise = flag.String("promise", "", "what TestSeekABrokenPromise looks for")
	renew   = flag.Bool("record", false, "write the seed that catches each planted bug into its file")
)

// TestPlantedBugsAreCaught builds the simulator once with each bug in testdata/planted, which never touches
// the source tree. Run it with: go test -tags planted -run Planted -v ./lab/sim
//
// A file there is as package planted says. It has the promise that must be seen broken:
//
//	breaks PROMISE, on several lines if it depends on the seed which of them goes first
//	seed N, which has caught it. Any change to the core can give that another course, and then the others are tried; -record renews it
//	scenario NAME, if it makes a step too long: the test in package world that must catch it
//	test FOLDER NAME, if no seed can show it: the test that must fail
func TestPlantedBugsAreCaught(t *testing.T) {
	files, _ := filepath.Glob("testdata/planted/*")
	if len(files) == 0 {
		t.Fatal("there are no bugs to plant")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			bug := planted.Read(t, file)
			if scenario := bug.Lines["scenario"]; scenario != nil {
				wantLongStep(t, bug.Sources, scenario[0])
			} else if test := bug.Lines["test"]; test != nil {
				wantFailure(t, bug.Sources, test[0])
			} else if seed := wantBroken(t, bug); *renew {
				text := regexp.MustCompile(`(?m)^seed \d+$`).ReplaceAllString(read(t, file), "seed "+seed)
				if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

// wantBroken returns the seed that has caught the bug.
func wantBroken(t *testing.T, bug planted.Bug) (seed string) {
	out, _ := exec.CommandContext(t.Context(), "go", "test", "-tags", "planted", "-overlay", planted.Overlay(t, bug.Sources), "-vet=off", "-count=1",
		"-run", "SeekABrokenPromise", "-promise", strings.Join(bug.Lines["breaks"], "|"), "-first", bug.Lines["seed"][0], "-seeds", strconv.Itoa(*mostSeeds)).CombinedOutput()
	caught := regexp.MustCompile(`caught by seed (\d+),.*`).FindSubmatch(out)
	if caught == nil {
		t.Fatalf("no seed broke %q:\n%.2000s", bug.Lines["breaks"][0], out)
	}
	t.Logf("%.300s", caught[0])
	return string(caught[1])
}

var mostSeeds = flag.Int("most", 20_000, "how many seeds may be tried for one planted bug")

// TestSeekABrokenPromise is what runs in a build with a bug. It fails at the first seed that breaks the promise for an unknown cause.
func TestSeekABrokenPromise(t *testing.T) {
	if *promise == "" {
		t.Skip("it needs -promise")
	}
	others := map[Promise]int{}
	for from, n := *first, 1; from < *first+uint64(*seeds); from, n = from+uint64(n), min(2*n, 256) {
		_, violations := Sweep(t.Context(), from, n, runtime.GOMAXPROCS(0), io.Discard)
		for _, v := range violations {
			if others[v.Promise]++; v.Cause == "" && slices.Contains(strings.Split(*promise, "|"), string(v.Promise)) {
				t.Fatalf("caught by %v", v)
			}
		}
	}
	t.Fatalf("only others were broken: %v", others)
}

func wantFailure(t *testing.T, sources map[string]string, test string) {
	folder, name, _ := strings.Cut(test, " ")
	out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", planted.Overlay(t, sources), "-vet=off", "-count=1", "-run", name, "../../"+folder).CombinedOutput()
	if !strings.Contains(string(out), "--- FAIL: "+name) {
		t.Fatalf("%s has not failed:\n%.2000s", name, out)
	}
}

func wantLongStep(t *testing.T, sources map[string]string, scenario string) {
	out, _ := runMetered(t, sources, scenario, "./world")
	caught := regexp.MustCompile(`a step did \d+ units of work`).FindString(out)
	if caught == "" {
		t.Fatalf("no step passed the bound:\n%.2000s", out)
	}
	t.Log(caught)
}

// The comparison with PostgreSQL must catch a conflict that is missing, and one too many.
func TestPlantedConflictsDifferFromPostgreSQL(t *testing.T) {
	builds, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"missing-conflict", "needless-conflict"} {
		sources := planted.Read(t, filepath.Join("testdata/planted", name)).Sources
		test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-run", "PostgreSQL", "../../clustertest")
		// The flag reaches the build of the nodes too, which must not replace the binary that other tests keep in the user's cache.
		test.Env = append(test.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+planted.Overlay(t, sources), "XDG_CACHE_HOME="+t.TempDir(), "GOCACHE="+strings.TrimSpace(string(builds)), "ROWLOCK_NO_SKIP=1")
		out, _ := test.CombinedOutput()
		caught := regexp.MustCompile(`the contract names no such difference.*\n.*`).Find(out)
		if caught == nil {
			t.Fatalf("%s was not caught:\n%.2000s", name, out)
		}
		t.Logf("%s: %s", name, caught)
	}
}

var (
	bugName = flag.String("bug", "", "the file in testdata/planted for TestBuildWithABug")
	binary  = flag.String("binary", "", "the absolute path that it builds")
)

// TestBuildWithABug builds the real binary with one planted bug, for the checker to catch on real processes:
//
//	go test -tags planted -run BuildWithABug ./lab/sim -bug conflicts-ignored -binary $PWD/rowlock-planted
func TestBuildWithABug(t *testing.T) {
	if *bugName == "" || *binary == "" {
		t.Skip("it needs -bug and -binary")
	}
	overlay := planted.Overlay(t, planted.Read(t, filepath.Join("testdata/planted", *bugName)).Sources)
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", *binary, "rowlock/cmd/rowlock").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
