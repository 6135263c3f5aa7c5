package wire

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// someMessage has most of its fields in order and of the right type, and is sometimes cut short.
func someMessage(random *rand.Rand, fixed, bytes map[protowire.Number]bool) (b []byte) {
	for _, field := range []protowire.Number{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 19, 24, 1 + protowire.Number(random.IntN(15))} {
		n := random.Uint64() >> random.IntN(65)
		switch wrong := random.IntN(100) == 0; {
		case random.IntN(3) == 0:
		case fixed[field] != wrong:
			b = protowire.AppendFixed64(protowire.AppendTag(b, field, protowire.Fixed64Type), n)
		case bytes[field]:
			b = protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), make([]byte, n%200))
		default:
			b = protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), n)
		}
	}
	return b[:min(len(b), random.IntN(3*len(b)+1))]
}

func TestDecodeAgreesWithTheGeneratedCode(t *testing.T) {
	type fields = map[protowire.Number]bool
	random := rand.New(rand.NewPCG(1, 2))
	agree := func(b []byte, got, want proto.Message, gotErr, wantErr error) {
		if (gotErr == nil) != (wantErr == nil) || gotErr == nil && !proto.Equal(got, want) {
			t.Fatalf("%x is %v, %v; want %v, %v", b, got, gotErr, want, wantErr)
		}
	}
	request, reply := new(Request), new(Reply) // they are used again, as a link's are
	for range 20_000 {
		b, wantRequest := someMessage(random, fields{2: true, 13: true}, fields{9: true, 15: true}), new(Request)
		agree(b, request, wantRequest, request.Decode(b), wantRequest.UnmarshalVT(b))
		b, wantReply := someMessage(random, fields{2: true, 3: true, 7: true}, fields{11: true, 12: true}), new(Reply)
		agree(b, reply, wantReply, reply.Decode(b), wantReply.UnmarshalVT(b))
	}
}
