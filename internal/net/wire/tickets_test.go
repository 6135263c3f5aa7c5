package wire

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestTicketsListTheLatestGenerationOfEachShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var merged Tickets
		model := map[int]uint64{}
		for _, shards := range rapid.SliceOf(rapid.SliceOfDistinct(rapid.IntRange(0, 299), rapid.ID)).Draw(t, "lists") {
			generation := rapid.Uint64Range(0, MaxGeneration).Draw(t, "generation")
			slices.Sort(shards)
			merged = merged.Merge(TicketsOf(generation, shards...))
			for _, shard := range shards {
				model[shard] = max(model[shard], generation)
			}
		}
		var oneByOne Tickets
		for shard, generation := range model {
			if oneByOne = TicketsOf(generation, shard).Merge(oneByOne); !merged.Has(shard, generation) || merged.Has(shard, generation+1) {
				t.Fatalf("it does not list generation %d in shard %d", generation, shard)
			}
		}
		shards := slices.Collect(merged.Shards)
		if !merged.valid(300) || merged.Has(300, 0) || !bytes.Equal(merged, oneByOne) || !slices.Equal(shards, slices.Sorted(maps.Keys(model))) {
			t.Fatalf("%v is listed as %v, and as %v", model, merged, oneByOne)
		}
	})
}

func TestMalformedTicketsAreRefused(t *testing.T) {
	for _, bad := range []Tickets{{1}, {0, 1}, {0x80}, {1, 0x80}, TicketsOf(0, 64), TicketsOf(MaxGeneration+1, 0), bytes.Repeat([]byte{0xff}, 11)} {
		if bad.valid(64) {
			t.Errorf("%v is taken", bad)
		}
	}
}

func TestTheLongestListOfTicketsFitsARequest(t *testing.T) {
	const most = math.MaxUint64
	var shards [2][]int
	for shard := range 4096 {
		shards[shard%2] = append(shards[shard%2], shard)
	}
	r := &Request{
		Op: Op_PREPARE, Sent: -1, Id: most, Txn: most, Shard: 4095, Epoch: MaxEpoch, Born: -1, Priority: math.MinInt64,
		Label: strings.Repeat("x", MaxLabel), ShortTrust: true, DistanceNs: -1,
		Prepared: &Prepared{
			Name: strings.Repeat("x", MaxName), Txn: &TxnID{Client: most, Seq: most}, Generation: MaxGeneration, Creates: true,
			Preparer: strings.Repeat("x", 300), IdProof: IDProof(nil),
			Tickets: TicketsOf(MaxGeneration, shards[0]...).Merge(TicketsOf(MaxGeneration-1, shards[1]...)),
		},
	}
	if !r.Prepared.Valid(4096) || r.SizeVT() > MaxRequest {
		t.Errorf("it is not valid, or takes %d bytes", r.SizeVT())
	}
}
