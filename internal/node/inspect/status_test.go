package inspect

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/record"
	"rowlock/internal/node/api"
)

func TestARemovedCoordinatorIsNotTakenAtItsWord(t *testing.T) {
	m := &placement.Map{Coordinators: record.Coordinators{Nodes: []record.Node{{Addr: "chosen"}}, Move: record.Move{From: record.Node{Addr: "retiring"}}}}
	for _, c := range []struct {
		addr         string
		quorum, want bool
	}{{"chosen", true, true}, {"retiring", true, true}, {"removed", true, false}, {"unknown to an old list", false, true}} {
		s := api.Status{Quorum: c.quorum, Nodes: []api.NodeStatus{{Addr: c.addr, Coordinator: true, Stats: &api.Stats{Coordinator: true}}}}
		judge(&s, m, placement.MemberList{})
		if s.Nodes[0].Coordinator != c.want {
			t.Errorf("%s: it is shown as a coordinator: %v", c.addr, !c.want)
		}
	}
}

func TestAPanicInAQuestionCostsOnlyItsAnswer(t *testing.T) {
	nodes := []api.NodeStatus{{}, {}}
	nodes[1].Name, nodes[1].Addr = "n1", "broken"
	answers, _, unanswered := askAll(t.Context(), slog.New(slog.DiscardHandler), nodes, time.Minute, func(_ context.Context, addr string) (bool, error) {
		if addr == "broken" {
			panic("planted")
		}
		return true, nil
	})
	if len(answers) != 1 || len(unanswered) != 1 || unanswered[0] != "n1" {
		t.Errorf("got %v, and no answer from %v", answers, unanswered)
	}
}
