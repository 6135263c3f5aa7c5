// Package suite divides the tests into the quick suite, which takes under five minutes on two cores, and the long tests.
//
//	go test ./...              the quick suite
//	go test -tags long ./...   every test, as .ci/run does
//	go test -run NAME PACKAGE  the tests that are named, long or not
//
// Neither suite draws a fresh seed for a search, so a commit that has passed a search passes it again.
// Looking for new failures is a separate command: see [Check] and CONTRIBUTING.md.
package suite

import (
	"flag"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

// Long leaves a test out of the quick suite. It is for one that takes more than some 3 s of CPU or 10 s of waiting,
// where a quicker test covers the same code.
func Long(t testing.TB) {
	t.Helper()
	if quick() {
		t.Skip("a long test: name it with -run, or use -tags long")
	}
}

// Seeds returns how many of a search's seeds to try: all, or in the quick suite the first fifth.
func Seeds(all int) int {
	if quick() {
		return (all + 4) / 5
	}
	return all
}

func quick() bool { return !longTag && flag.Lookup("test.run").Value.String() == "" }

// Check is [rapid.Check], for so many rounds of different cases. The quick suite runs only the first round.
// The cases are the same every time, unless -rapid.seed names others. With -rapid.seed=0 they are new every time.
func Check(t *testing.T, rounds int, property func(*rapid.T)) {
	t.Helper()
	fixSeed()
	if quick() {
		rounds = 1
	}
	for round := range rounds {
		rapid.Check(t, func(t *rapid.T) {
			// rapid has one seed for the whole process, so each round starts further on in its stream.
			for range round {
				rapid.Uint64().Draw(t, "passed over")
			}
			property(t)
		})
	}
}

var fixSeed = sync.OnceFunc(func() {
	given := false
	flag.Visit(func(f *flag.Flag) { given = given || f.Name == "rapid.seed" })
	if !given {
		flag.Set("rapid.seed", "1")
	}
})
