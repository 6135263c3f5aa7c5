package coordinator

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/placement/record"
)

// learn steps k until it runs as a learner.
func learn(t *testing.T, k *Keeper) {
	t.Helper()
	eventually(t, "the learner runs", func() bool {
		_, _ = k.step(t.Context(), record.Roster{Nodes: []record.Node{k.cfg.Self}})
		return k.running() != nil
	})
}

func TestALearnerWhoseAnnouncementIsLostMakesItAgain(t *testing.T) {
	t.Parallel()
	ks := keepers(t, 2)
	leader, k := ks[0], ks[1]
	var lost atomic.Bool
	relayPeer(t, leader, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/raft" {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		var m raftpb.Message
		if proto.Unmarshal(body, &m) != nil || m.GetType() != raftpb.MsgProp || lost.Swap(true) {
			return false
		}
		w.WriteHeader(http.StatusNoContent)
		return true
	})
	must(t, leader.Found("test"))
	learn(t, k)
	first := k.running()
	eventually(t, "it has caught up", func() bool { return first.Server.IsMemberExist(first.Server.MemberID()) })
	// Tries are counted, and not seconds: a machine that stands still uses up only one. etcd's own repeat takes twenty.
	for try := 0; k.running() == first && k.awaitReady(t.Context()) != nil; try++ {
		if try == 10 {
			t.Fatalf("it still waits (announcement lost: %v)", lost.Load())
		}
	}
	seat(t, k)
}
