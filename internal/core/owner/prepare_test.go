package owner

import (
	"testing"

	"rowlock/internal/net/wire"
)

// prepareOf makes the branch if there is none.
func (p *peer) prepareOf(txn uint64, name string) *wire.Request {
	return &wire.Request{Op: wire.Op_PREPARE, Txn: txn, Prepared: &wire.Prepared{
		Name: name, Txn: p.id(txn).Wire(), IdProof: wire.IDProof(tokenOf(p.number)), Creates: true,
	}}
}

func attachOf(txn uint64, name string) *wire.Request {
	return &wire.Request{Op: wire.Op_PREPARE, Txn: txn, Prepared: &wire.Prepared{Step: wire.Prepared_ATTACH, Name: name}}
}

func (p *peer) showing(certificate string) *peer {
	p.session.Caller, p.session.Unprivileged = certificate, true
	return p
}

func TestNoRequestFreesALockThatTheEarlierClientMayTrust(t *testing.T) {
	for name, frees := range map[string]func() *wire.Request{
		"RELEASE": func() *wire.Request { return releaseOf(1) },
		"UNDO":    func() *wire.Request { return &wire.Request{Op: wire.Op_UNDO, Txn: 1, Call: 1, LastCall: 1} },
		"LOCK":    func() *wire.Request { return lockOf(1, 1, 8) },
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newPair(t)
			earlier, later := a.connect(1), a.connect(2)
			s.ok(earlier, lockOf(1, 1, 7))
			s.ok(earlier, earlier.prepareOf(1, "x"))
			s.ok(later, attachOf(1, "x"))
			later.send(frees())
			s.settle()
			a.connect(3).gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 7)))

			s.move(b)
			later = b.connect(2)
			later.send(frees())
			s.settle()
			b.connect(4).gets(wire.Status_CONFLICT, inManner(wire.Manner_NO_WAIT, lockOf(1, 1, 7)))

			s.pass(wire.MaxTrust, later)
			s.ok(later, frees())
			s.ok(b.connect(5), lockOf(1, 1, 7))
		})
	}
}

func TestAClientReachesOnlyWhatItsCertificateHasPrepared(t *testing.T) {
	s, a, b := newPair(t)
	preparer := a.connect(1).showing("ledger")
	s.ok(preparer, preparer.prepareOf(1, "x"))
	s.failover()
	s.settle()
	other := b.connect(2).showing("other")
	for _, step := range []wire.Prepared_Step{wire.Prepared_ATTACH, wire.Prepared_FIND, wire.Prepared_LIST} {
		r := preparer.prepareOf(1, "x")
		r.Prepared.Step, r.Prepared.Generation, r.Prepared.Preparer = step, 1, "ledger"
		other.gets(wire.Status_DENIED, r)
	}
	s.ok(b.connect(3).showing("ledger"), attachOf(1, "x"))
}

func TestNoBranchIsMadeUnderAnotherClientsIDWithoutItsProof(t *testing.T) {
	r := newRig(t, Config{})
	honest, other := r.connect(1), r.connect(2)
	for generation := range uint64(2) {
		forged := other.prepareOf(1, "x")
		forged.Prepared.Txn, forged.Prepared.Generation = honest.id(1).Wire(), generation
		other.gets(wire.Status_LOST, forged)
	}
	honest.ok(lockOf(1, 1, 7))
}

func TestNoBranchIsPreparedUnderALabelThatIsNotUTF8(t *testing.T) {
	r := newRig(t, Config{})
	p := r.connect(1)
	for _, step := range []wire.Prepared_Step{wire.Prepared_BEGIN, wire.Prepared_LIST} {
		request := p.prepareOf(1, "x")
		request.Prepared.Step, request.Label = step, "caf\xc3"
		p.gets(wire.Status_INVALID, request)
	}
	r.wantNothingLeft(p)
}
