package gateway

import (
	"errors"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// A jsonCodec, unlike connect's own, refuses a field that its message lacks. A mistyped request would otherwise
// succeed, and lock nothing or the wrong table. Its value is the subtype of the content that it is for.
type jsonCodec string

var errStreamInJSON = errors.New("the stream takes only protobuf: use single requests for JSON")

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	m, ok := message.(proto.Message)
	if !ok {
		return nil, errStreamInJSON
	}
	return protojson.Marshal(m)
}

func (jsonCodec) Unmarshal(from []byte, message any) error {
	m, ok := message.(proto.Message)
	if !ok {
		return errStreamInJSON
	}
	if err := protojson.Unmarshal(from, m); err != nil {
		return errors.New(brief(err))
	}
	return nil
}
