package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"rowlock"
	"rowlock/internal/client/driver"
	"rowlock/internal/core/holder"
	"rowlock/internal/node/callers"
)

// Outside a stream, any request can arrive late or twice, and a rollback or an unlock frees locks. Three rules make that safe:
//
//  1. It is done once, in the order of its number. A call for locks says which number it comes after.
//  2. Once it has been refused, so is every copy of it. The caller goes on as if nothing had been asked,
//     and the reason, such as a call that is out, may pass before the copy arrives.
//  3. Once it may have freed something, no copy of it is refused, and no call that it could undo is admitted until it is complete.

// A rollback is a request of RollbackTo or Unlock.
type rollback struct {
	number, attempt, savepoint uint32

	unlocks bool // only these keys
	table   rowlock.Table
	keys    []rowlock.Key
}

// A digest is the same for all copies of a rollback, in whatever order they list its keys.
type digest [sha256.Size]byte

func (r rollback) digest() digest {
	b := fmt.Appendln(nil, r.number, r.attempt, r.savepoint, r.unlocks, uint64(r.table))
	for _, k := range slices.Compact(slices.SortedFunc(slices.Values(r.keys), rowlock.Key.Compare)) {
		b = k.Append(binary.AppendUvarint(b, uint64(k.Len())))
	}
	return sha256.Sum256(b)
}

// anyUnlock is the digest of all the unlocks that have the number and the attempt of r.
func (r rollback) anyUnlock() digest { return sha256.Sum256(fmt.Appendln(nil, r.number, r.attempt)) }

type refusals map[digest]error

// rollbacks is what a session remembers of them.
type rollbacks struct {
	done  uint32 // how many are complete
	begun uint32 // the latest that may have freed something
	// A call for locks must come after the latest rollback, and after the latest unlock in each of its tables.
	rolledBack uint32
	unlocked   map[rowlock.Table]uint32
	underWay   *rollback // it counts as the latest unless it is refused
	refused    refusals
}

func (all *rollbacks) admits(after uint32, requests []rowlock.Request) bool {
	overtaken := func(r rowlock.Request) bool {
		u := all.underWay
		return after < all.unlocked[r.Table] || u != nil && (!u.unlocks || u.table == r.Table) && after < u.number
	}
	return all.rolledBack <= after && after <= all.done && !slices.ContainsFunc(requests, overtaken)
}

func (all *rollbacks) outOfTurn(number uint32) error {
	if all.begun > all.done {
		return fmt.Errorf("%w: the request says rollbacks = %d, and number %d has failed and must be repeated", rowlock.ErrInvalid, number, all.begun)
	} else if all.underWay != nil {
		return fmt.Errorf("%w: the request says rollbacks = %d, and number %d is under way", rowlock.ErrInvalid, number, all.done+1)
	}
	return fmt.Errorf("%w: the request says rollbacks = %d, and %d are complete", rowlock.ErrInvalid, number, all.done)
}

// unsettled takes the place of a refusal that might not hold for every copy of a rollback, and so must not say that nothing has changed.
func unsettled(refusal error) error {
	return fmt.Errorf("%w: repeat the request, or release the transaction: %v", rowlock.ErrUnavailable, refusal)
}

// rollBack does a rollback or an unlock once, and in its turn.
func (s *session) rollBack(ctx context.Context, r rollback) error {
	s.rolling.Lock()
	defer s.rolling.Unlock()
	s.mu.Lock()
	all := s.rollbacks
	s.mu.Unlock()
	if all.refused != nil { // only the holder of s.rolling writes to the map
		err := all.refused[r.digest()]
		if err == nil && r.unlocks {
			err = all.refused[r.anyUnlock()]
		}
		if err != nil {
			return fmt.Errorf("%w (that was at an earlier copy of this request: to ask again, raise its attempt)", err)
		}
	}
	var err error
	switch _, unknown := s.savepointOf(r); {
	case unknown != nil:
		err = unknown
	case r.number < 1 || r.number-1 > all.done:
		err = all.outOfTurn(r.number)
	case r.number <= all.done:
		return nil
	default:
		s.noteUnderWay(&r) // which shuts out the calls that it has overtaken
		defer s.noteUnderWay(nil)
		if r.unlocks {
			s.abandonCancelled()
		}
		err = s.undo(ctx, r)
	}
	if errors.Is(err, rowlock.ErrInvalid) {
		return s.refuse(r, r.digest(), err)
	}
	s.noteBegun(r, err == nil) // one that has failed goes on in the background
	return err
}

func (s *session) noteUnderWay(r *rollback) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rollbacks.underWay = r
}

func (s *session) savepointOf(r rollback) (holder.Savepoint, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.savepoint < 1 || int64(r.savepoint) > int64(len(s.savepoints)) {
		return 0, fmt.Errorf("%w: the transaction has no savepoint %d", rowlock.ErrInvalid, r.savepoint)
	}
	return s.savepoints[r.savepoint-1], nil
}

// setRollback makes call do r, whatever its number.
func (s *session) setRollback(call *driver.Call, r rollback) error {
	since, err := s.savepointOf(r)
	if err != nil {
		return err
	} else if r.unlocks {
		return call.SetUnlock(s.client.Shards(), r.table, since, r.keys)
	}
	call.SetRollback(since)
	return nil
}

func (s *session) undo(ctx context.Context, r rollback) error {
	var f driver.Flight
	s.board(&f)
	defer s.disembark(&f)
	if err := s.setRollback(f.Call, r); err != nil {
		return err
	}
	return f.Driver.Do(ctx, f.Txn, f.Call)
}

var errNoRoomForKeys = fmt.Errorf("%w for the keys of this unlock: raise its attempt, and unlock fewer at once, or later", callers.ErrFull)

// refuseUnread refuses an unlock whose keys are not known, and so any that could be a copy of it.
func (s *session) refuseUnread(r rollback) error {
	s.rolling.Lock()
	defer s.rolling.Unlock()
	s.mu.Lock()
	begun := s.rollbacks.begun
	s.mu.Unlock()
	if r.number <= begun {
		return unsettled(errNoRoomForKeys)
	}
	return s.refuse(r, r.anyUnlock(), exhausted(errNoRoomForKeys))
}

// refuse makes a refusal hold for good, and returns what to tell the caller.
func (s *session) refuse(r rollback, digest digest, refusal error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := &s.rollbacks
	if s.ended != nil {
		return s.ended
	} else if r.number > all.done && r.number == all.begun {
		return unsettled(refusal)
	} else if err := s.grow(refusalCost); err != nil {
		return unsettled(err)
	}
	if all.refused == nil {
		all.refused = make(refusals)
	}
	all.refused[digest] = refusal
	return refusal
}

func (s *session) noteBegun(r rollback, complete bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := &s.rollbacks
	all.begun = r.number
	if complete {
		all.done = r.number
	}
	_, known := all.unlocked[r.table]
	if !r.unlocks || s.ended != nil {
		all.rolledBack = r.number
		return
	} else if !known {
		if err := s.grow(tableCost); err != nil {
			all.rolledBack = r.number // without room to remember its table, it counts for all
			return
		}
	}
	if all.unlocked == nil {
		all.unlocked = map[rowlock.Table]uint32{}
	}
	all.unlocked[r.table] = r.number
}

// launchInTurn launches a call that comes after so many rollbacks. A later one then either follows it in the driver, or has shut it out.
// Unless it fails, forgetCall must follow.
func (s *session) launchInTurn(ctx context.Context, c *lockCall, rollbacks uint32) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.rollbacks.admits(rollbacks, c.requests) {
		return s.rollbacks.outOfTurn(rollbacks)
	} else if err := c.pack(false); err != nil { // in a lobby, a rollback that is under way could pass it
		return err
	}
	if s.calls == nil {
		s.calls = map[*lockCall]context.Context{}
	}
	s.calls[c] = ctx
	c.Call.SetDeadline(ctx)
	driver.Launch(&c.Flight)
	return nil
}

func (s *session) forgetCall(c *lockCall) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.calls, c); len(s.calls) == 0 {
		s.calls = nil // an idle transaction has not paid for it
	}
}

// abandonCancelled comes before an unlock. For their caller those calls have returned already, so they must not make it fail.
func (s *session) abandonCancelled() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, ctx := range s.calls {
		if ctx.Err() != nil {
			c.Abandon(ctx.Err())
		}
	}
}
