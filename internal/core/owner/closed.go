package owner

import "rowlock/internal/net/wire"

// A cluster is closed while a database locks again the rows whose prepared locks were lost. Package closing has the whole procedure.
//
//  1. A closed shard refuses every LOCK but a recovery's. Its transactions keep their locks, and may prepare, attach and release.
//     A recovery that has prepared is granted only what it holds, for a fence. Whatever else it asks for is new work.
//  2. A shard is closed only from the start of an epoch. No wait outlives an epoch, so it never grants to an earlier waiter.
//  3. It opens as soon as its node learns that the cluster has.

// isClosedTo lets an AWAIT in, which takes nothing. Its client would take a refusal for the end of the obstacle.
func (s *shard) isClosedTo(r *wire.Request) bool {
	return s.closure != "" && !r.Recovery && r.Manner != wire.Manner_AWAIT
}

// followClosure is rules 2 and 3. Steer asks for the next epoch of a shard that is frozen.
func (s *shard) followClosure() {
	mustClose := s.closure == "" && s.record.Closure != ""
	switch {
	case !mustClose:
		s.closure = s.record.Closure
	case s.state == serving && s.epoch < wire.MaxEpoch:
		s.freeze()
	}
}
