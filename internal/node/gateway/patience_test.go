package gateway_test

import (
	"testing"

	"rowlock/internal/node/gateway"
)

func TestAStreamedCallWithNoPatienceLeftLosesItsTurn(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, table := openStream(t, locks), newTable()
	s.do(lockIn(1, table, 0))
	calls := map[uint64]uint64{}
	for txn := uint64(2); txn <= 6; txn++ {
		call := lockIn(txn, table, 0)
		if txn == 4 {
			call.PatienceMs = 1
		}
		calls[txn] = s.send(call)
		s.do(validateOf(1)) // its owner now has that call
	}
	s.do(releaseOf(1))
	for _, txn := range []uint64{2, 3, 5, 4, 6} {
		if failure := s.await(calls[txn]).GetFailure(); failure != nil {
			t.Fatalf("transaction %d: %v", txn, failure)
		}
		s.do(releaseOf(txn))
	}
}
