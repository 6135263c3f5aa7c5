package owner

import (
	"rowlock/internal/clock"
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/fifo"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// Before a replacement that has waited is granted, its client may have to say which other calls have returned (WHICH_KEPT).
// locktable/question.go says why.

// An openQuestion is one whose answer may yet turn out to be late.
type openQuestion struct {
	txn    deadlock.TxnID
	shard  int
	call   uint64
	number int64
	lateAt clock.Time
}

// askWhichKept is how a lock table asks. A fence numbers the question, so no answer fits one of another epoch.
func (o *Owner) askWhichKept(t *locktable.Txn, call uint64) {
	rec := recordOf(t)
	w := rec.waitingCall(call)
	w.question, w.questioned = rec.shard.nextFence(), o.now
	o.questions = append(o.questions, openQuestion{rec.id(), rec.shard.number, call, w.question, o.now.Add(wire.LongAfter)})
	reply := o.newReply(wire.Kind_WHICH_KEPT)
	reply.Txn, reply.Id, reply.Shard, reply.Question = rec.txn, call, uint32(rec.shard.number), w.question
	o.send(w.link, reply)
}

// stillAsks reports whether that is the latest question about a call.
func (rec *record) stillAsks(call uint64, number int64) bool {
	w := rec.waitingCall(call)
	return w != nil && w.question == number
}

func (o *Owner) noteLateAnswers() {
	for effort := o.config.Slice; effort > 0 && len(o.questions) > 0 && o.questions[0].lateAt <= o.now; effort-- {
		q := o.questions[0]
		o.questions = fifo.Trim(fifo.Delete(o.questions, 0))
		s := o.shard(q.shard)
		if s == nil {
			continue
		}
		if rec := o.find(q.txn, s); rec != nil && rec.ending == nil && rec.stillAsks(q.call, q.number) {
			// A frozen shard must not change. But if its move fails it is served here again, with the question still open.
			if again := !s.serving || s.locks.AnswerIsLate(rec.locks, q.call); again {
				q.lateAt = o.now.Add(wire.LongAfter)
				o.questions = append(o.questions, q)
			}
			if s.serving {
				o.schedule(s)
			}
		}
	}
}
