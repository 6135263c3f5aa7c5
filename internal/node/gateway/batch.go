package gateway

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/poison"
)

// A batch is one pb.Commands or several, as they came. Each command is decoded by itself, once there is room for it:
// as a list, a million bytes of empty ones would take dozens of times as much.
type batch struct {
	fields   []byte
	received uint64
	commands int
	messages int // only at a desk
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) recycle() {
	if cap(b.fields) <= 2*mergeBytes {
		b.reset()
		spareBatches.Put(b)
	}
}

func (b *batch) reset() {
	poison.Bytes(b.fields)
	*b = batch{fields: b.fields[:0]}
}

// In gRPC, gRPC-Web and Connect alike, each message follows a byte of flags and its length.
const envelopeLen = 5

// shortMessages is the most that a desk takes from a stream at once: some thirty short calls.
const shortMessages = 4 << 10

// addShort adds the whole messages at the start of a body, and returns their length. It fails unless all are short and plain.
func (b *batch) addShort(body []byte) (whole int, ok bool) {
	for rest := body; len(rest) >= envelopeLen; rest = body[whole:] {
		end := envelopeLen + int64(binary.BigEndian.Uint32(rest[1:]))
		if rest[0] != 0 || max(len(body), whole+int(min(end, shortMessages+1))) > shortMessages {
			return 0, false
		} else if end > int64(len(rest)) {
			break
		} else if b.add(rest[envelopeLen:end]) != nil {
			return 0, false
		}
		whole, b.messages = whole+int(end), b.messages+1
	}
	return whole, true
}

// The numbers of the fields of pb.Commands.
const commandsField, receivedField = 1, 2

func (b *batch) add(message []byte) error {
	for rest := message; len(rest) > 0; {
		number, kind, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if _, _, tag := protowire.ConsumeTag(rest); number == receivedField && kind == protowire.VarintType {
			b.received, _ = protowire.ConsumeVarint(rest[tag:])
		} else if number == commandsField {
			b.commands++
		}
		rest = rest[length:]
	}
	b.fields = append(b.fields, message...)
	return nil
}

// cutCommand returns the first of a batch's fields, or nil if that is no command.
func cutCommand(fields []byte) (command, rest []byte) {
	number, kind, tag := protowire.ConsumeTag(fields)
	if number == commandsField && kind == protowire.BytesType {
		command, _ = protowire.ConsumeBytes(fields[tag:])
	}
	return command, fields[tag+protowire.ConsumeFieldValue(number, kind, fields[tag:]):]
}

// encoded is a pb.Answers.
type encoded []byte

// batchCodec is protobuf, which passes a batch and encoded on as they are.
type batchCodec struct{}

func (batchCodec) Name() string { return "proto" }

func (batchCodec) Marshal(message any) ([]byte, error) {
	return batchCodec{}.MarshalAppend(nil, message)
}

func (batchCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	if m, ok := message.(*encoded); ok {
		return append(to, *m...), nil
	}
	return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

func (batchCodec) Unmarshal(from []byte, message any) error {
	switch m := message.(type) {
	case *batch:
		return m.add(from)
	case *encoded:
		*m = slices.Clone(from)
		return nil
	}
	return proto.Unmarshal(from, message.(proto.Message))
}
