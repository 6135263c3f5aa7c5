package gateway

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "rowlock/internal/node/gateway/rowlockv1"
	"rowlock/internal/poison"
)

func FuzzTheDecoderAgreesWithTheGeneratedCode(f *testing.F) {
	var seeds [][]byte
	for _, c := range []*pb.Command{
		{},
		{Id: 1, Txn: 2, Begin: &pb.BeginRequest{Label: "rent"}, Ints: []int64{-1, 7}, Request: &pb.Command_Lock{Lock: &pb.LockRequest{Table: 3, NoWait: true}}},
		{Ints: make([]int64, 40), Request: &pb.Command_Lock{Lock: &pb.LockRequest{Keys: []*pb.Key{{Bytes: []byte("k")}}}}},
		{Id: 2, Request: &pb.Command_Release{Release: &pb.ReleaseRequest{Trusted: true}}},
		{Id: 3, Request: &pb.Command_Cancel{Cancel: 1}},
	} {
		encoded, _ := c.MarshalVT()
		seeds = append(seeds, encoded)
	}
	for _, first := range seeds {
		for _, second := range seeds {
			f.Add(slices.Concat(first, second))
		}
	}
	var d decoder
	f.Fuzz(func(t *testing.T, encoded []byte) {
		defer d.reset()
		want := new(pb.Command)
		got, err := d.decode(encoded, protowire.MaxValidNumber)
		if wellFormed := proto.Unmarshal(encoded, new(pb.Command)) == nil && want.UnmarshalVT(encoded) == nil; wellFormed && (err != nil || !proto.Equal(got, want)) {
			t.Errorf("got {%v} and %v, want {%v}", got, err, want)
		}
	})
}

// Their goroutines read them after later commands have been decoded.
func TestAPrepareAndAnAttachOutliveTheDecoderAndTheirBatch(t *testing.T) {
	var d decoder
	decode := func(c *pb.Command) *pb.Command {
		defer d.reset()
		encoded, _ := c.MarshalVT()
		defer poison.Bytes(encoded)
		decoded, _ := d.decode(encoded, protowire.MaxValidNumber)
		return &pb.Command{Request: decoded.Request}
	}
	var sent, kept []*pb.Command
	for _, name := range []string{"first", "second"} {
		sent = append(sent, &pb.Command{Request: &pb.Command_Prepare{Prepare: &pb.PrepareRequest{Name: name}}},
			&pb.Command{Request: &pb.Command_Attach{Attach: &pb.AttachRequest{Name: name}}})
	}
	for _, c := range sent {
		kept = append(kept, decode(c))
	}
	for i := range sent {
		if !proto.Equal(kept[i], sent[i]) {
			t.Errorf("{%v} has become {%v}", sent[i], kept[i])
		}
	}
}
