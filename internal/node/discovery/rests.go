package discovery

import (
	"math/rand/v2"
	"sync"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/cluster/placement"
	"rowlock/internal/cluster/store"
	"rowlock/internal/node/api"
)

const (
	// restAfter outlasts an election, and the start of coordinators that all come back at once.
	restAfter = 2 * time.Second
	// restFor is how long a node then leaves etcd alone, unless a coordinator says that it serves. It may be that etcd
	// answers while those that serve cannot be greeted, so between two rests it tries for tryFor.
	restFor, tryFor = 8 * time.Second, time.Second
	// rejoinWithin is how long a hundred nodes keep a small coordinator busy: each needs several connections.
	rejoinWithin = 4 * time.Second
)

// rests decides when a node that is no coordinator does not try etcd, and goes by the answers to its calls.
type rests struct {
	etcd *store.Store // may be nil

	mu    sync.Mutex
	next  clock.Time
	crowd placement.Crowd // as a coordinator has last said
	turn  clock.Time      // to try an etcd that serves again
}

// isTurnToTry spreads a large crowd out once a coordinator serves. Together they would cost it its quorum again.
func (r *rests) isTurnToTry(h api.Hello) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := clock.Now()
	if r.crowd = crowdOf(h); h.Serves() && (r.turn == 0 || now.Sub(r.turn) > 2*rarestCalls) {
		r.turn = now.Add(r.crowd.Stagger(rejoinWithin))
	}
	isNew := h.Disk.Cluster.Floor == 0 // its nodes take turns by themselves
	return h.Serves() && (now >= r.turn || isNew)
}

func (r *rests) putOff() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next = clock.Now().Add(restAfter + crowdPause(r.crowd)); r.etcd != nil {
		r.etcd.Wake()
	}
}

func (r *rests) takeIfDue() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := clock.Now(); now >= r.next && r.etcd != nil {
		lasts := r.crowd.Stretch(restFor/2 + rand.N(restFor)) // so that the nodes do not all try together
		r.etcd.Rest(lasts)
		r.next = now.Add(lasts + tryFor)
	}
}
