package gateway

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"rowlock"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// An outbox has the answers that a stream's caller has not acknowledged, as the fields of one pb.Answers. No byte is written twice.
type outbox struct {
	fields         []byte
	sent           int // how many of those bytes the present carrier has taken
	dropped        int // how many before them may share their memory
	received, made uint64
}

const answersField, leastRoom = 1, 4 << 10

// maxAnswersBytes is where a message of answers is cut, far below what gRPC's libraries take by default.
const maxAnswersBytes = 64 << 10

func (o *outbox) cost() int64 { return int64(len(o.fields)) * answerByteCost }

func (o *outbox) add(a *pb.Answer) {
	const longestHead = 1 + 5
	size := a.SizeVT()
	if cap(o.fields)-len(o.fields) < longestHead+size {
		o.fields, o.dropped = slices.Grow(o.fields, max(longestHead+size, leastRoom)), 0
	}
	head := protowire.AppendVarint(protowire.AppendTag(o.fields, answersField, protowire.BytesType), uint64(size))
	o.fields = head[:len(head)+size]
	_, _ = a.MarshalToSizedBufferVT(o.fields[len(head):]) // it never fails
	o.made++
}

func (o *outbox) acknowledge(received uint64) error {
	if received > o.made {
		return fmt.Errorf("%w: the caller says that it has received %d answers, and there have been %d", rowlock.ErrInvalid, received, o.made)
	}
	for ; o.received < received; o.received++ {
		_, _, length := protowire.ConsumeField(o.fields)
		o.fields, o.sent = o.fields[length:], max(0, o.sent-length)
		o.dropped += length
	}
	if o.dropped > max(len(o.fields), 2*leastRoom) {
		o.fields, o.dropped = append([]byte(nil), o.fields...), 0
	}
	return nil
}

func (o *outbox) hasUnsent() bool { return o.sent < len(o.fields) }

// next returns the fields for one message, which may be none.
func (o *outbox) next() []byte {
	from := o.sent
	for o.sent < len(o.fields) && o.sent-from < maxAnswersBytes {
		_, _, length := protowire.ConsumeField(o.fields[o.sent:])
		o.sent += length
	}
	return slices.Clip(o.fields[from:o.sent])
}
