package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A step is "OWNER VERB FENCE", on one key, and ends in "!" if it must be refused. "crash" loses all that was not synced.
func TestFencesRefuseWhoHasLostItsLock(t *testing.T) {
	for name, script := range map[string]string{
		"late writer":          "2 lock 6, 1 lock 5!",
		"late reader":          "2 lock 6, 1 share 5!",
		"late behind a reader": "2 share 6, 1 lock 5!",
		"writer after writer":  "1 lock 5, 2 lock 6, 1 write 5!, 2 write 6",
		"reader after writer":  "1 lock 5, 2 share 6, 1 write 5!, 2 read 6",
		"writer after reader":  "1 share 5, 2 lock 6, 1 read 5!, 2 write 6",
		"two readers":          "2 share 6, 1 share 5, 1 read 5, 2 read 6",
		"upgrade rolled back":  "1 share 5, 1 lock 6, 1 read 5",
		"deleted key":          "2 lock 6, 2 delete 6, 1 lock 5!",
		"crash after a commit": "1 lock 5, 2 lock 6, 2 write 6, crash, 1 write 5!, 1 lock 5!, 3 lock 7",
		"crash after a reader": "1 lock 5, 1 write 5, 2 share 6, crash, 1 write 5!, 2 read 6",
		"crash after a writer": "1 share 5, 2 lock 6, crash, 1 read 5, 2 write 6!",
	} {
		for _, inParts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/parts=", inParts), func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				c := openOn(t, disk)
				for step := range strings.SplitSeq(script, ", ") {
					if step == "crash" {
						disk = disk.CrashClone(vfs.CrashCloneCfg{})
						c = openOn(t, disk)
					} else if err, refused := do(c, step, inParts), strings.HasSuffix(step, "!"); refused && err != ErrStale || !refused && err != nil {
						t.Fatalf("%s: %v", step, err)
					}
				}
			})
		}
	}
}

func TestACommitInPartsIsWholeOrNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := openOn(t, disk)
	crash := func() {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		c = openOn(t, disk)
	}
	send := func(part int, key string, want error) {
		t.Helper()
		if err := c.Commit(Commit{Writes: []Entry{{Key: key, Value: "v"}}, Part: part, More: part == 0}, nil); err != want {
			t.Fatalf("the part with %s: %v", key, err)
		}
	}
	send(0, "a", nil)
	crash()
	send(1, "b", ErrStale)
	send(0, "c", nil) // which is given up
	send(0, "d", nil)
	send(1, "e", nil)
	crash()
	var page Page
	if err := c.Scan(Scan{Spans: []Span{{"a", "z"}}, Limit: 9, Renew: true}, &page); err != nil || fmt.Sprint(page.Entries) != "[{d v } {e v }]" {
		t.Errorf("the store has %v: %v", page.Entries, err)
	}
	c.dropSnapshot()
}

func TestFencesAreOfOneCluster(t *testing.T) {
	c := openOn(t, vfs.NewMem())
	if err := do(c, "1 lock 5", false); err != nil {
		t.Fatal(err)
	}
	if c.Stamp(Stamp{Cluster: "another", Claims: []Claim{{Key: "k", Fence: 6}}}, new([]string)) == nil {
		t.Error("it has taken the grant of another cluster")
	}
}

func openOn(t *testing.T, disk vfs.FS) *caller {
	s, err := open("store", &pebble.Options{FS: disk})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.db.Close() })
	return &caller{store: s}
}

func do(c *caller, step string, inParts bool) error {
	var owner uint64
	var verb string
	claim := Claim{Key: "k"}
	if _, err := fmt.Sscan(strings.TrimSuffix(step, "!"), &owner, &verb, &claim.Fence); err != nil {
		return err
	}
	claim.Shared = verb == "share" || verb == "read"
	if verb == "lock" || verb == "share" {
		return c.Stamp(Stamp{Cluster: "one", Owner: owner, Claims: []Claim{claim}}, new([]string))
	}
	writes := map[string][]Entry{"write": {{Key: "k", Value: step}}, "delete": {{Key: "k"}}}
	if inParts {
		if err := c.Commit(Commit{Claims: []Claim{claim}, More: true}, nil); err != nil {
			return err
		}
		return c.Commit(Commit{Owner: owner, Writes: writes[verb], Part: 1}, nil)
	}
	return c.Commit(Commit{Owner: owner, Claims: []Claim{claim}, Writes: writes[verb]}, nil)
}
