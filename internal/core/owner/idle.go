package owner

import (
	"time"

	"rowlock/internal/clock"
)

// Only a client can tell that its transaction is idle. Under an idle limit, an owner tells it in each round's blocking notice
// for how long others have been waiting. Those that have yielded to it wait too, though they have no call here.

// idleness is a record's part in that. Rounds count from 1.
type idleness struct {
	blockingSince clock.Time
	blockedIn     uint64 // the last round in which it blocked someone
	watchedIn     uint64 // the last round for which it has been put into Owner.watched
}

// A blocker is one that a round has yet to notify.
type blocker struct {
	bookmark
	watched bool // it is listed for its watches, and not for a call
	ofTail  bool // it holds up only calls in tails
}

// noteWatched has the next round look at rec, if there is an idle limit.
func (o *Owner) noteWatched(rec *record) {
	if o.config.IdleLimit > 0 && len(rec.watches) > 0 && rec.idle.watchedIn <= o.rounds {
		rec.idle.watchedIn, o.watched = o.rounds+1, append(o.watched, blocker{bookmark: rec.bookmark(), watched: true})
	}
}

// blockingFor returns for how long every round has found rec blocking someone. The present one may have yet to come to it.
func (o *Owner) blockingFor(rec *record) time.Duration {
	if o.config.IdleLimit == 0 || rec.idle.blockedIn == 0 || rec.idle.blockedIn+1 < o.rounds {
		return 0
	}
	return o.now.Sub(rec.idle.blockingSince)
}

func (o *Owner) noteBlocking(rec *record) {
	rec.idle.blockingSince, rec.idle.blockedIn = o.now.Add(-o.blockingFor(rec)), o.rounds
}
