package gateway

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "rowlock/internal/node/gateway/rowlockv1"
)

// A decoder has the memory for the parts of a short transaction's commands, each of which the generated code would allocate.
// Only these are used again. Any other request, and every string and key, is a copy that may be kept.
type decoder struct {
	command   pb.Command
	begin     pb.BeginRequest
	lock      pb.LockRequest
	release   pb.ReleaseRequest
	isLock    pb.Command_Lock
	isRelease pb.Command_Release
	ints      [32]int64

	asksForLocks bool // the command does, even if that field was left out
}

// The numbers of some fields of pb.Command.
const beginField, retryOfField, lockField, lockAvailableField, releaseField, intsField = 3, 4, 5, 10, 12, 30

// decode leaves out the fields whose numbers are above last. Its result lasts until reset, which must follow, and has what it could read.
func (d *decoder) decode(encoded []byte, last protowire.Number) (_ *pb.Command, err error) {
	for len(encoded) > 0 {
		number, kind, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return &d.command, errMalformed
		} else if number <= last && d.merge(number, kind, encoded[:length]) != nil {
			err = errMalformed
		}
		d.asksForLocks = d.asksForLocks || lockField <= number && number <= lockAvailableField
		encoded = encoded[length:]
	}
	return &d.command, err
}

func (d *decoder) merge(number protowire.Number, kind protowire.Type, field []byte) error {
	switch c := &d.command; {
	case number == beginField:
		c.Begin = &d.begin
	case number == lockField && c.Request == nil:
		d.isLock.Lock, c.Request = &d.lock, &d.isLock
	case number == releaseField && c.Request == nil:
		d.isRelease.Release, c.Request = &d.release, &d.isRelease
	case number == intsField && kind == protowire.BytesType && c.Ints == nil:
		_, _, tag := protowire.ConsumeTag(field)
		if packed, _ := protowire.ConsumeBytes(field[tag:]); len(packed)%8 == 0 {
			for c.Ints = slices.Grow(d.ints[:0], len(packed)/8); len(packed) > 0; packed = packed[8:] {
				c.Ints = append(c.Ints, int64(binary.LittleEndian.Uint64(packed)))
			}
			return nil
		}
	}
	return d.command.UnmarshalVT(field)
}

func (d *decoder) reset() {
	d.command, d.begin, d.lock, d.release = pb.Command{}, pb.BeginRequest{}, pb.LockRequest{}, pb.ReleaseRequest{}
	d.asksForLocks = false
}
