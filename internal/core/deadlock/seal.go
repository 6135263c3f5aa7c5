package deadlock

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"rowlock/internal/net/wire"
)

// A sealer protects a confirmation while it passes through clients, with a secret that all the nodes share.
type sealer struct {
	mac    hash.Hash
	cipher cipher.AEAD
}

func newSealer(secret []byte) sealer {
	key := sha256.Sum256(append([]byte("story "), secret...))
	block, _ := aes.NewCipher(key[:]) // these fail only for a wrong size
	gcm, _ := cipher.NewGCM(block)
	return sealer{mac: hmac.New(sha256.New, secret), cipher: gcm}
}

// seal vouches that the confirmation has come by real edges from its origin to the given transaction, and encrypts its report.
// Without it, any client could claim that a lap was complete and have whoever waits for it aborted. It could also write
// others into the report, and read the labels and keys of a chain that is no cycle. Only a victim gets the report in clear.
func (s sealer) seal(p *wire.Probe, at TxnID) {
	c, vouched := p.Confirmation, vouchedFor(p, at)
	// The core has no randomness, so the nonce is a hash of all that it is used for.
	s.mac.Reset()
	s.mac.Write(vouched)
	s.mac.Write(c.Report)
	c.Seal = s.mac.Sum(nil)[:s.cipher.NonceSize()]
	c.Report = s.cipher.Seal(nil, c.Seal, c.Report, vouched)
}

// unseal undoes seal, and reports whether an owner made it.
func (s sealer) unseal(p *wire.Probe, at TxnID) bool {
	c := p.Confirmation
	if len(c.Seal) != s.cipher.NonceSize() {
		return false
	}
	report, err := s.cipher.Open(nil, c.Seal, c.Report, vouchedFor(p, at))
	c.Report = report
	return err == nil
}

func vouchedFor(p *wire.Probe, at TxnID) []byte {
	c, origin, target := p.Confirmation, IDOf(p.Origin), IDOf(p.Target.GetId())
	b := make([]byte, 0, 64)
	for _, word := range []uint64{origin.Client, origin.Seq, target.Client, target.Seq, at.Client, at.Seq, c.TargetCall} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	b, _ = binary.Append(b, binary.BigEndian, []bool{p.Soft, c.Lapped})
	return b
}
