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
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			c := openOn(t, disk)
			for step := range strings.SplitSeq(script, ", ") {
				if step == "crash" {
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
					c = openOn(t, disk)
				} else if err, refused := do(c, step), strings.HasSuffix(step, "!"); refused && err != ErrStale || !refused && err != nil {
					t.Fatalf("%s: %v", step, err)
				}
			}
		})
	}
}

func TestFencesAreOfOneCluster(t *testing.T) {
	c := openOn(t, vfs.NewMem())
	if err := do(c, "1 lock 5"); err != nil {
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

func do(c *caller, step string) error {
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
	return c.Commit(Commit{Owner: owner, Claims: []Claim{claim}, Writes: writes[verb]}, nil)
}
