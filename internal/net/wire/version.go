package wire

import "fmt"

// The versions of the protocol that this build speaks. One number covers all that crosses between processes: the link,
// the calls between nodes, a shard's snapshot, and the records in etcd. CONTRIBUTING.md says how to change any of those.
const (
	OldestVersion = 11
	Version       = 11
)

// Spoken is what this build says of itself to a peer.
var Spoken = Versions{OldestVersion, Version}

// Versions are those that one process speaks, without a gap.
type Versions struct{ Oldest, Newest uint8 }

// Agree returns the newest version that both speak. Each side gets the same answer, so no further round trip is needed.
func (v Versions) Agree(peer Versions) (uint8, error) {
	if newest := min(v.Newest, peer.Newest); newest >= max(v.Oldest, peer.Oldest) {
		return newest, nil
	}
	return 0, fmt.Errorf("one side speaks protocol version %v and the other version %v: upgrade the older. All nodes must stop for that, and Go clients must be rebuilt", v, peer)
}

func (v Versions) String() string {
	if v.Oldest == v.Newest {
		return fmt.Sprint(v.Newest)
	}
	return fmt.Sprintf("%d-%d", v.Oldest, v.Newest)
}

// MarshalText returns String.
func (v Versions) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText reads what String wrote.
func (v *Versions) UnmarshalText(text []byte) error {
	var read Versions
	if n, _ := fmt.Sscanf(string(text), "%d-%d", &read.Oldest, &read.Newest); n == 1 {
		read.Newest = read.Oldest
	}
	if read.String() != string(text) || read.Oldest > read.Newest {
		return fmt.Errorf("%q is neither a protocol version nor a range of them", text)
	}
	*v = read
	return nil
}
