package bootstrap

import (
	"testing"

	"rowlock/internal/cluster/record"
)

func TestOneNameGivesUpNoTwoCoordinators(t *testing.T) {
	old := []record.Node{{Name: "n0", Addr: "a:1"}, {Name: "n1", Addr: "b:1"}, {Name: "n1", Addr: "c:1"}}
	if checkGivenUp(old, old[:1], old[:1], []string{"n1"}) == nil {
		t.Error("one promise was taken for both")
	}
	if err := checkGivenUp(old, old[:1], old[:1], []string{"b:1", "c:1"}); err != nil {
		t.Error(err)
	}
}
