package wire

import (
	"fmt"
	"hash/crc32"
	"unicode/utf8"
)

const (
	// MaxName is the most bytes in the name of a prepared transaction. Any id of PostgreSQL's or of XA's fits.
	MaxName = 256
	// MaxGeneration is how often a transaction can be attached. It takes three bytes in a list of Tickets.
	// The calls of each generation have GenerationShift bits to themselves.
	MaxGeneration, GenerationShift = 1<<21 - 2, 40
)

// CheckName says why a transaction cannot be prepared under name, if it cannot.
func CheckName(name string) error {
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) {
		return fmt.Errorf("the name of a prepared transaction is 1 to %d bytes of UTF-8", MaxName)
	}
	return nil
}

// Home returns the shard in which every transaction that is prepared under name has a branch.
func Home(name string, shards int) int { return int(crc32.ChecksumIEEE([]byte(name)) % uint32(shards)) }

// Valid reports whether p, which may be nil, can be a request in a cluster of so many shards.
func (p *Prepared) Valid(shards int) bool {
	return CheckName(p.GetName()) == nil && p.Generation <= MaxGeneration && len(p.IdProof) <= TokenLen && Tickets(p.Tickets).valid(shards)
}
