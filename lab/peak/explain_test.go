package peak

import (
	"strings"
	"testing"
	"time"

	"rowlock"
	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
	"rowlock/lab/history"
	"rowlock/lab/workload"
)

func TestALateBystanderIsBlamedOnThePaymentThatHeldItsRow(t *testing.T) {
	late := []*straggler{{Due: time.Second, Begun: time.Second, Ended: 5 * time.Second, Attempts: []rowlock.TxnID{{Client: 1, Seq: 1}}}}
	bystander, payment, row := history.TxnID{Client: 1, Seq: 1}, history.TxnID{Client: 2, Seq: 1}, []keyspace.Key{keyspace.Int(7)}
	trace := newTrace(late)
	trace.paths = []string{"generator-0.history"}
	for second, events := range [][]history.Event{
		0: {{Kind: history.Played, Note: dawn},
			{Kind: history.Ask, Txn: payment, Call: 1, Mode: keyspace.Exclusive, Keys: row}, {Kind: history.Answer, Txn: payment, Call: 1},
			{Kind: history.Ask, Txn: payment, Call: 2, Mode: keyspace.Exclusive, Keys: []keyspace.Key{workload.FeeAccount}}},
		1: {{Kind: history.Ask, Txn: bystander, Call: 1, Mode: keyspace.Exclusive, Keys: row}},
		4: {{Kind: history.Answer, Txn: payment, Call: 2, Outcome: history.Yield}, {Kind: history.Release, Txn: payment}},
		5: {{Kind: history.Answer, Txn: bystander, Call: 1}, {Kind: history.Release, Txn: bystander}, {Kind: history.Released, Txn: bystander}},
	} {
		for _, e := range events {
			e.At = history.Exactly(clock.Time(time.Hour + time.Duration(second)*time.Second))
			trace.add(&e)
		}
	}
	var text strings.Builder
	trace.explain(&text, late)
	for _, want := range []string{"a first call, behind payments that got ErrYield, that returned nil (1)", "key 7 had 1 holders meanwhile, for 3s", "spent 4s from 0.000 in call 2 for the hot account"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &text)
		}
	}
}
