package gateway

import (
	"math"
	"testing"

	"rowlock/internal/core/holder"
)

// A refusal would tell the caller that nothing has been freed.
func TestACopyOfTheLastPossibleRollbackIsNotRefused(t *testing.T) {
	const last = math.MaxUint32
	s := &session{savepoints: make([]holder.Savepoint, 1), requests: &requests{rollbacks: rollbacks{done: last, begun: last}}}
	if err := s.rollBack(t.Context(), rollback{number: last, savepoint: 1}); err != nil {
		t.Error(err)
	}
}
