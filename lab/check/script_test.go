package check

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
)

var (
	promises = map[string]Promise{"exclusion": Exclusion, "bound": Bound, "smallest": Smallest, "outside": Outside,
		"broken": Broken, "victim": RealVictim, "one": OneVictim, "freed": Freed, "loss": LossReported, "fences": Fences,
		"passing": Passing, "other": OtherKeys, "yield": RealYield, "late": TimelyYield,
		"abort": AbortCause, "refusal": RefusalCause, "nowait": NeverWaits, "scene": Scenes, "survival": Survival, "prepared": KeptPrepared}
	kinds = map[string]history.Kind{"ask": history.Ask, "got": history.Answer, "fails": history.Answer,
		"err": history.Checked, "validate": history.Verified, "release": history.Release, "released": history.Released,
		"unlock": history.Unlock, "unlocked": history.Unlocked,
		"stall": history.Stall, "unstall": history.Unstall, "tick": history.Tick, "end": history.End,
		"starved": history.Starved, "played": history.Played, "noetcd": history.NoEtcd}
	outcomes = map[string]history.Outcome{"nil": history.OK, "deadlock": history.Deadlock, "aborted": history.Aborted,
		"unavailable": history.Unavailable, "conflict": history.Conflict, "timeout": history.Timeout, "unknown": history.Unknown,
		"yield": history.Yield, "limit": history.Limit}
)

// Each history in testdata is headed by the one promise that it breaks, or by "held". Every promise must be broken by some.
func TestScripts(t *testing.T) {
	caught := map[string]bool{}
	paths, _ := filepath.Glob("testdata/*")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, script := range strings.Split(string(text), "=== ")[1:] {
			title, body, _ := strings.Cut(strings.TrimSpace(script), "\n")
			want, _, _ := strings.Cut(title, ":")
			caught[want] = true
			t.Run(title, func(t *testing.T) {
				report := judge(t, body)
				for name, p := range promises {
					if broken := int(p) < len(report.Verdicts) && report.Verdicts[p].Violations > 0; broken != (name == want) {
						t.Errorf("%s: broken is %v\n%v", name, broken, report)
					}
				}
			})
		}
	}
	for name := range promises {
		if !caught[name] {
			t.Errorf("no history breaks %q", name)
		}
	}
}

func judge(t *testing.T, script string) *Report {
	settings, stalls := history.Settings{Default: history.Limits{Budget: 3}}, time.Duration(0)
	if first, rest, _ := strings.Cut(script, "\n"); strings.HasPrefix(first, "lease ") {
		settings.Lease, script = milliseconds(t, strings.Fields(first)[1]), rest
	} else if strings.HasPrefix(first, "shards ") {
		settings.Shards, script = int(number(t, strings.Fields(first)[1])), rest
	} else if strings.HasPrefix(first, "stalls ") {
		stalls, script = milliseconds(t, strings.Fields(first)[1]), rest
	} else if first == "strict" {
		settings.Strict, script = true, rest
	}
	c := New(Config{Settings: settings, Stalls: stalls})
	for _, e := range parse(t, script) {
		c.Add(e)
	}
	return c.Finish()
}

// parse takes the name "each:abc" for three lines, one each for a, b and c.
func parse(t *testing.T, script string) (events []*history.Event) {
	for line := range strings.Lines(script) {
		words := strings.Fields(line)
		if names, several := strings.CutPrefix(words[1], "each:"); several {
			for _, name := range names {
				events = append(events, parse(t, strings.Replace(line, words[1], string(name), 1))...)
			}
			continue
		}
		at, name := milliseconds(t, words[0]), uint64(words[1][0])
		if words[2] == "busy" { // for so long, in table 0 or in the one named
			for _, e := range busy(at, milliseconds(t, words[3])) {
				if len(words) > 4 {
					e.Table = keyspace.Table(number(t, words[4]))
					e.Txn.Seq += uint64(e.Table)
				}
				events = append(events, e)
			}
			continue
		}
		if words[2] == "pass" {
			events = append(events, passers(at, int(number(t, words[3])), words[len(words)-1])...)
			continue
		}
		if words[2] == "flood" {
			events = append(events, flood(at, keyspace.Table(number(t, words[3])), milliseconds(t, words[4]), milliseconds(t, words[5]))...)
			continue
		}
		e := &history.Event{Kind: kinds[words[2]], At: instant(at), Source: int(name), Txn: history.TxnID{Seq: name}}
		if e.Kind == history.Stall || e.Kind == history.Unstall {
			e.Note = words[1]
		}
		for _, word := range words[3:] {
			if !parseDetail(t, e, word) {
				parseWord(t, e, word)
			}
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b *history.Event) int { return cmp.Compare(a.At.Earliest, b.At.Earliest) })
	return events
}

// parseDetail reports whether the word was one of e's Details.
func parseDetail(t *testing.T, e *history.Event, word string) bool {
	d, harm := *e.More(), *cmp.Or(e.More().Harm, new(history.Harm))
	switch name, value, _ := strings.Cut(word, "="); name {
	case "try":
		d.NoWait = true
	case "most":
		d.NoWait, d.Limit = true, int(number(t, value))
	case "picked":
		d.Picked = append(d.Picked, int(number(t, value)))
	case "fences": // the same in every shard
		d.Fences = map[int]int64{}
		for shard := range keyspace.DefaultShards {
			d.Fences[shard] = number(t, value)
		}
	case "cycle": // its members in order, and the first again
		for i := 1; i < len(value); i++ {
			d.Cycle = append(d.Cycle, [2]history.TxnID{{Seq: uint64(value[i-1])}, {Seq: uint64(value[i])}})
		}
	case "holder":
		d.Holder.Seq = uint64(value[0])
	case "unlisted":
		d.Unlisted = int(number(t, value))
	case "ahead":
		d.Ahead = milliseconds(t, value)
	case "back":
		d.Rollback = true
	case "killed":
		d.Killed = true
	case "says":
		d.Error = strings.ReplaceAll(value, "_", " ")
	case "slow":
		d.Slow = true
	case "via":
		d.Via = value
	case "shard":
		d.Shards = []int{int(number(t, value))}
	case "harmless":
		d.Harm = &harm
	case "loses":
		d.Harm, harm.Shards = &harm, []int{int(number(t, value))}
	case "ends":
		d.Harm, harm.Nodes = &harm, []string{value}
	case "silence":
		d.Harm, harm.Silence = &harm, milliseconds(t, value)
	case "aborts":
		d.Harm, harm.Aborts = &harm, true
	case "phase":
		d.Phase = history.Phase(value)
	case "durable":
		d.Durable = true
	case "standbys":
		d.Harm, harm.Standbys = &harm, true
	case "several":
		d.Harm, harm.Several = &harm, true
	case "floods":
		d.Harm, harm.Flooders = &harm, []uint64{flooder}
	default:
		return false
	}
	e.Details = &d
	return true
}

func parseWord(t *testing.T, e *history.Event, word string) {
	name, value, _ := strings.Cut(word, "=")
	outcome, isOutcome := outcomes[word]
	terms := func() *history.Terms {
		e.Terms = cmp.Or(e.Terms, new(history.Terms))
		return e.Terms
	}
	switch {
	case word == "may":
		terms().MayYield = true
	case word == "raised":
		terms().Raised = true
	case name == "yields":
		terms().Retry, terms().Yields = true, int(number(t, value))
	case name == "to":
		terms().Yielded, terms().Obstacle.Seq = true, uint64(value[0])
	case word == "queue":
		terms().ToQueue = true
	case name == "for":
		terms().HeldUp.Seq = uint64(value[0])
	case name == "table":
		e.Table = keyspace.Table(number(t, value))
	case name == "waited" && value != "":
		e.Waited = milliseconds(t, value)
	case isOutcome:
		e.Outcome = outcome
	case word == "k":
		e.Mode = keyspace.KeyShare
	case word == "i":
		e.Mode = keyspace.Increment
	case word == "n":
		e.Mode = keyspace.NoKeyUpdate
	case name == "since":
		e.Since = int(number(t, value))
	case word == "s":
		e.Mode = keyspace.Shared
	case word == "x":
		e.Mode = keyspace.Exclusive
	case word == "all":
		e.Ranges = []keyspace.Range{keyspace.AllKeys}
	case word == "joins":
		e.Joins = true
	case word == "sharded":
		e.Table = keyspace.Sharded(1)
	case name == "times":
		e.Keys = slices.Repeat(e.Keys, int(number(t, value)))
	case name == "client":
		e.Txn.Client = uint64(number(t, value))
	case word == "waited":
		e.Waited = time.Millisecond
	case name == "fence":
		e.Fence = number(t, value)
	case name == "entries":
		e.Entries = int(number(t, value))
	case name == "call":
		e.Call = int(number(t, value))
	case name == "host":
		e.Host = int32(number(t, value))
	case name == "lease":
		e.Lease = milliseconds(t, value)
	case name == "ago":
		e.Ago = milliseconds(t, value)
	case name == "slack":
		e.At = history.Instant{Earliest: e.At.Earliest.Add(-milliseconds(t, value)), Latest: e.At.Latest.Add(milliseconds(t, value))}
	case strings.Contains(word, ".."):
		lo, hi, _ := strings.Cut(cmp.Or(value, word), "..")
		e.Ranges = append(e.Ranges, keyspace.Range{Lo: keyspace.Int(number(t, lo)), Hi: keyspace.Int(number(t, hi))})
		if name == "nrange" {
			e.RangeModes = append(e.RangeModes, keyspace.NoKeyUpdate)
		} else {
			e.RangeModes = append(e.RangeModes, keyspace.Exclusive)
		}
	default:
		e.Keys = append(e.Keys, keyspace.Int(number(t, word)))
	}
}

// busy is a transaction on key 1000 every 10 ms, each waiting for the one before.
func busy(from, length time.Duration) (events []*history.Event) {
	for at := from; at < from+length; at += 10 * time.Millisecond {
		id, fence := history.TxnID{Seq: uint64(at)}, int64(at)
		events = append(events,
			&history.Event{Kind: history.Ask, At: instant(at), Txn: id, Mode: keyspace.Exclusive, Keys: []keyspace.Key{keyspace.Int(1000)}},
			&history.Event{Kind: history.Answer, At: instant(at + 6*time.Millisecond), Txn: id, Fence: fence},
			&history.Event{Kind: history.Release, At: instant(at + 15*time.Millisecond), Txn: id},
			&history.Event{Kind: history.Released, At: instant(at + 17*time.Millisecond), Txn: id})
	}
	return events
}

const flooder = 77

// flood is 10 s of calls for a key of their own in a table, which come every so often and take so long.
func flood(from time.Duration, table keyspace.Table, every, each time.Duration) (events []*history.Event) {
	for at := from; at < from+10*time.Second; at += every {
		id := history.TxnID{Client: flooder, Seq: uint64(at) + uint64(table)}
		events = append(events,
			&history.Event{Kind: history.Ask, At: instant(at), Txn: id, Table: table, Mode: keyspace.Shared, Keys: []keyspace.Key{keyspace.Int(int64(at))}},
			&history.Event{Kind: history.Answer, At: instant(at + each), Txn: id, Fence: 1},
			&history.Event{Kind: history.Released, At: instant(at + each), Txn: id})
	}
	return events
}

// passers is n transactions that take key 5 in turn, 2 ms apart. Their fences count from 100.
func passers(from time.Duration, n int, how string) (events []*history.Event) {
	for i := range n {
		at, id := from+time.Duration(2*i)*time.Millisecond, history.TxnID{Seq: uint64(1000 + i)}
		asked, mode := at, keyspace.Exclusive
		switch how {
		case "increments":
			mode = keyspace.Increment
		case "in-a-phase": // they are all asked before the first is granted
			asked, mode = from, keyspace.Increment
		}
		events = append(events,
			&history.Event{Kind: history.Ask, At: instant(asked), Txn: id, Mode: mode, Keys: []keyspace.Key{keyspace.Int(5)}},
			&history.Event{Kind: history.Answer, At: instant(at), Txn: id, Fence: int64(100 + i)},
			&history.Event{Kind: history.Release, At: instant(at + time.Millisecond), Txn: id},
			&history.Event{Kind: history.Released, At: instant(at + time.Millisecond), Txn: id})
	}
	return events
}

func instant(d time.Duration) history.Instant { return history.Exactly(clock.Time(time.Hour + d)) }

func milliseconds(t *testing.T, word string) time.Duration {
	return time.Duration(number(t, word)) * time.Millisecond
}

func number(t *testing.T, word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	return n
}
