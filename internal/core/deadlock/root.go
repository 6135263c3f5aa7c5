package deadlock

import "rowlock/internal/net/wire"

// A Root is the long holder at the end of a chain of stuck transactions, and a shard where it is long. The zero Root is none.
type Root struct {
	Shard  uint32
	Holder TxnID
}

// RootOf converts r, which may be nil.
func RootOf(r *wire.Root) Root { return Root{r.GetShard(), IDOf(r.GetHolder())} }

// Wire returns nil for the zero Root.
func (r Root) Wire() *wire.Root {
	if r == (Root{}) {
		return nil
	}
	return &wire.Root{Shard: r.Shard, Holder: r.Holder.Wire()}
}
