package store

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A front end can be paused at any point, lose its locks, and carry on as if it had them. So each key has its fences,
// which a transaction stamps before it reads the key, and which are checked again when it commits.
//
// The fences are kept apart from the value. So a key that is absent, or has been deleted, has them too.
type fences struct {
	Writer int64  // of the latest exclusive claim
	Owner  uint64 // whose that was
	Reader int64  // the highest of the shared claims since then
}

// stamped returns the fences after a claim, unless a later grant that conflicts with it has been here already.
func (f fences) stamped(c Claim, owner uint64) (_ fences, ok bool) {
	if c.Shared {
		return fences{f.Writer, f.Owner, max(f.Reader, c.Fence)}, c.Fence >= f.Writer
	}
	return fences{Writer: c.Fence, Owner: owner}, c.Fence >= max(f.Writer, f.Reader)
}

// upholds reports whether nobody has made a conflicting claim since c was stamped.
func (f fences) upholds(c Claim, owner uint64) bool {
	if c.Shared {
		return f.Writer <= c.Fence || f.Owner == owner // its own upgrade, which it has rolled back, does not count
	}
	return f.Owner == owner && f.Reader == 0
}

func (s *Store) fencesOf(key string) (f fences, _ error) {
	encoded, err := get(s.db, fencesPrefix+key)
	if encoded != "" {
		_, err = binary.Decode([]byte(encoded), binary.BigEndian, &f)
	}
	return f, err
}

func (c *caller) Stamp(stamp Stamp, values *[]string) error {
	s := c.store
	if err := s.admit(stamp.Cluster); err != nil {
		return err
	}
	defer s.latches.hold(keysOf(stamp.Claims))()
	batch := s.db.NewBatch()
	defer batch.Close()
	// A writer's stamp needs no sync: if a crash loses it, its commit is refused. A reader's commit cannot tell that its stamp was lost.
	var options pebble.WriteOptions
	for _, claim := range stamp.Claims {
		if claim.Fence != 0 {
			if err := s.stamp(batch, claim, stamp.Owner); err != nil {
				return err
			}
			options.Sync = options.Sync || claim.Shared
		}
		value, err := get(s.db, dataPrefix+claim.Key)
		if err != nil {
			return err
		}
		*values = append(*values, value)
	}
	return batch.Commit(&options)
}

func (s *Store) stamp(batch *pebble.Batch, claim Claim, owner uint64) error {
	before, err := s.fencesOf(claim.Key)
	if err != nil {
		return err
	}
	after, ok := before.stamped(claim, owner)
	if !ok {
		return ErrStale
	}
	encoded, err := binary.Append(nil, binary.BigEndian, after)
	if err != nil {
		return err
	}
	return batch.Set([]byte(fencesPrefix+claim.Key), encoded, nil)
}

// admit refuses the grants of any cluster but the first, since the fences of two cannot be compared.
func (s *Store) admit(cluster string) error {
	defer s.latches.hold([]string{clusterKey})()
	first, err := get(s.db, clusterKey)
	switch {
	case err != nil || cluster == first || cluster == "":
		return err
	case first != "":
		return fmt.Errorf("the store has the fences of the cluster %s, and this grant is of %s", first, cluster)
	}
	return s.db.Set([]byte(clusterKey), []byte(cluster), pebble.Sync)
}

func (c *caller) Commit(commit Commit, _ *bool) error {
	s := c.store
	if commit.Part > 0 || commit.More {
		if err := c.takePart(commit); err != nil || commit.More {
			return err
		}
		defer c.dropParts()
		return s.commit(commit, c.parts.claims, c.parts.apply)
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	set, remove := func(key, value []byte) error { return batch.Set(key, value, nil) }, func(key []byte) error { return batch.Delete(key, nil) }
	if err := writeAll(commit.Writes, set, remove); err != nil {
		return err
	}
	return s.commit(commit, [][]Claim{commit.Claims}, func() error { return batch.Commit(&pebble.WriteOptions{Sync: !batch.Empty()}) })
}

// commit applies the writes if the claims of all its parts stand. Those are in the order of their keys, as the latches need.
func (s *Store) commit(last Commit, claims [][]Claim, apply func() error) error {
	gate := s.commits.RLocker()
	if last.Alone {
		gate = &s.commits
	}
	gate.Lock()
	defer gate.Unlock()
	for _, part := range claims {
		defer s.latches.hold(keysOf(part))()
		for _, claim := range part {
			if f, err := s.fencesOf(claim.Key); err != nil {
				return err
			} else if claim.Fence != 0 && !f.upholds(claim, last.Owner) {
				return ErrStale
			}
		}
	}
	for _, entry := range last.Unchanged {
		if value, err := get(s.db, dataPrefix+entry.Key); err != nil {
			return err
		} else if value != entry.Value {
			return ErrChanged
		}
	}
	return apply()
}

func keysOf(claims []Claim) (keys []string) {
	for _, c := range claims {
		keys = append(keys, c.Key)
	}
	return keys
}

// latches make one step of a stamp and its read, and of a check and its commit. They are held only within a request,
// and for single keys, so that a commit of a million rows holds up nobody else.
type latches struct {
	held sync.Map // from a key to the channel that its holder will close
}

func (l *latches) hold(keys []string) (release func()) {
	slices.Sort(keys) // so that two holders cannot deadlock
	keys = slices.Compact(keys)
	done := make(chan struct{})
	for _, key := range keys {
		for other, busy := l.held.LoadOrStore(key, done); busy; other, busy = l.held.LoadOrStore(key, done) {
			<-other.(chan struct{})
		}
	}
	return func() {
		for _, key := range keys {
			l.held.Delete(key)
		}
		close(done)
	}
}
