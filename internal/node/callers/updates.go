package callers

import "encoding/binary"

// net/http updates a window after each 4 KiB that is read, in a packet of its own, just before the answer. So updates are held for the next write,
// while the peer has half of its window left without them.
type heldUpdates struct {
	frames []byte
	sum    int64 // of their increments
}

const (
	updateLen       = frameHeadLen + 4
	mostHeldUpdates = 16
)

// join returns what to write in place of b, which may be nothing.
func (u *heldUpdates) join(b []byte, beginsFrame bool) []byte {
	rest := b
	for ; beginsFrame && len(rest) >= updateLen && rest[3] == windowUpdateFrame; rest = rest[updateLen:] {
		u.sum += int64(binary.BigEndian.Uint32(rest[frameHeadLen:]))
	}
	if len(rest) == 0 && u.sum <= receiveWindow/2 && len(u.frames)+len(b) <= mostHeldUpdates*updateLen {
		u.frames = append(u.frames, b...)
		return nil
	} else if len(u.frames) > 0 {
		b = append(u.frames, b...)
	}
	*u = heldUpdates{}
	return b
}
