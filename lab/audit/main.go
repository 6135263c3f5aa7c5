//go:build unix

// Command audit checks rowlock's promises from outside. It uses only the public client and the command line, and
// shares no code with the other recorders and checkers. See journal/checking-the-promises.md.
//
//	go run ./lab/audit --seed 1 --duration 3m
//	go run ./lab/audit --lies
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

type settings struct {
	dir, binary, lie, faults   string
	addr, clock                string
	seed                       uint64
	duration, lease            time.Duration
	rate, client, nodes        int
	flood                      int
	crowds, tls, api, restores bool
}

func main() {
	var s settings
	flag.Uint64Var(&s.seed, "seed", 1, "seeds the load and the faults")
	flag.DurationVar(&s.duration, "duration", time.Minute, "how long to inject faults")
	flag.IntVar(&s.rate, "rate", 2000, "the most random transactions a second")
	flag.IntVar(&s.nodes, "nodes", 5, "how many nodes")
	flag.StringVar(&s.faults, "faults", ".", "a regular expression for the faults to inject")
	flag.StringVar(&s.binary, "binary", "", "the rowlock to check (default: build ./cmd/rowlock)")
	flag.StringVar(&s.dir, "dir", "", "only judge the record in this folder")
	flag.StringVar(&s.lie, "lie", "", "tell this lie, which must be caught")
	flag.BoolVar(&s.crowds, "crowds", false, "also play the scenes with backlogs and retries")
	flag.BoolVar(&s.tls, "tls", false, "use mutual TLS (default: as the seed draws it, unless there is --client)")
	flag.BoolVar(&s.api, "api", false, "also run transactions through the public API")
	flag.BoolVar(&s.restores, "restore", false, "add the fault \"restore\": all disks are lost, and an old backup is restored")
	flag.IntVar(&s.flood, "flood", 0, "with --client: also begin this many transactions a second at one owner, for --duration")
	flag.IntVar(&s.client, "client", -1, "be this client of a run")
	flag.DurationVar(&s.lease, "lease", ordinaryLease, "with --client: its lease")
	flag.StringVar(&s.addr, "addr", "", "with --client: the nodes of a cluster that is already running, with commas between")
	flag.StringVar(&s.clock, "clock", "", "with --client: the address of the common clock; alone: serve it there")
	allLies := flag.Bool("lies", false, "show that each check can fail")
	flag.Parse()
	told := s.client >= 0
	flag.Visit(func(f *flag.Flag) { told = told || f.Name == "tls" })
	if !told {
		s.tls = rand.New(rand.NewPCG(s.seed, 1)).IntN(3) == 0
	}
	if err := run(s, *allLies); err != nil {
		log.Fatal(err)
	}
}

func run(s settings, allLies bool) error {
	switch {
	case s.client >= 0:
		return runClient(s, newRecorder(s))
	case s.clock != "":
		return serveClock(s.clock)
	case s.dir != "":
		return judge(s.dir).print()
	}
	root, err := os.MkdirTemp("", "rowlock-audit-")
	if err != nil {
		return err
	}
	if s.dir = root; s.binary == "" {
		s.binary = filepath.Join(root, "rowlock")
		if out, err := exec.Command("go", "build", "-o", s.binary, "rowlock/cmd/rowlock").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	if allLies {
		err = tellLies(s)
	} else {
		err = errors.Join(conduct(s), judge(s.dir).print())
	}
	if err != nil {
		return fmt.Errorf("%w\nthe record and the nodes' logs are in %s", err, root)
	}
	return os.RemoveAll(root)
}

func newRecorder(s settings) *recorder {
	out, err := os.OpenFile(filepath.Join(s.dir, fmt.Sprintf("record%d.jsonl", s.client)), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	r := &recorder{out, s.lie}
	go r.watchStalls()
	return r
}

func tellLies(s settings) error {
	s.duration, s.faults, s.nodes, s.rate = 4*time.Second, "^$", 1, 800
	names := slices.Sorted(maps.Keys(lies))
	errs, slots := make([]error, len(names)), make(chan bool, 5)
	var all sync.WaitGroup
	for i, lie := range names {
		all.Go(func() {
			slots <- true
			defer func() { <-slots }()
			s := s
			s.lie, s.dir = lie, filepath.Join(s.dir, lie)
			switch lie {
			case "no-grants":
				s.faults = "pause-node"
			case "no-fault":
				s.faults = "kill-node"
			case "long-trust":
				s.faults, s.api = "kill-client", true
			case "silent-release", "endless-doubt":
				s.faults = "past-lease"
			case "no-restore":
				s.faults, s.restores = "restore", true
			}
			errs[i] = errors.Join(os.Mkdir(s.dir, 0o755), conduct(s))
			j := judge(s.dir)
			for _, check := range lies[lie] {
				t := j.tally(check)
				fmt.Printf("%-22s %-30s broken %d of %d\n", lie, check, t.broken, t.checked)
				if t.broken == 0 {
					errs[i] = errors.Join(errs[i], fmt.Errorf("%q did not catch %s", check, lie))
				}
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
