package gateway_test

import (
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"rowlock/internal/node/gateway"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// All of them are one caller's, and so share a desk.
func TestAStreamThatIsNotReadHoldsUpNoOtherOfItsCaller(t *testing.T) {
	t.Parallel()
	web := h2c(t)
	web.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1 << 10
	locks := pb.NewLocksClient(web, "http://"+shared.Nodes()[0].HTTP, connect.WithGRPC())
	deaf, other, table := openStream(t, locks), openStream(t, locks), newTable()
	const calls = 300
	for n := range int64(calls) {
		deaf.send(lockIn(1, table, n))
		other.do(lockIn(1, table, -1-n))
	}
	for id := range uint64(calls) {
		deaf.want(id+1, 0)
	}
}

// Each renewal goes through thousands of transactions, so the desk leaves most of the batch to the carrier.
func TestAShortBatchThatTakesLongIsDoneOnce(t *testing.T) {
	t.Parallel()
	_, locks := serve(t, gateway.Config{})
	s, table := openStream(t, locks), newTable()
	const open = 1000
	for txn := range uint64(open) {
		s.do(lockIn(txn+1, table, int64(txn)))
	}
	var batch []*pb.Command
	for range 50 {
		batch = append(batch, renewal(), &pb.Command{Txn: 1, Request: &pb.Command_Savepoint{}})
	}
	if last := s.do(batch...); last.Savepoint != 50 {
		t.Errorf("the 50th savepoint has the number %d", last.Savepoint)
	}
}

func TestAStreamsMessagesMayBeCutAnywhere(t *testing.T) {
	t.Parallel()
	var body []byte
	table, lengths := newTable(), []int{1, 1, 30, 2000, 1, 0, 1} // the long one is not for a desk
	for i, keys := range lengths {
		command := lockIn(1, table)
		command.Id, command.Ints = uint64(i+1), make([]int64, keys)
		message := must(proto.Marshal(&pb.Commands{Commands: []*pb.Command{command}}))(t)
		body = append(binary.BigEndian.AppendUint32(append(body, 0), uint32(len(message))), message...)
	}
	out, in := io.Pipe()
	defer in.Close()
	request := must(http.NewRequestWithContext(soon(t), http.MethodPost, "http://"+shared.Nodes()[0].HTTP+pb.LocksStreamProcedure, out))(t)
	request.Header.Set("Content-Type", "application/grpc")
	answers := must(h2c(t).Do(request))(t).Body
	for part := range slices.Chunk(body, 1<<12) {
		for piece := range slices.Chunk(part, len(part)/20+1) {
			must(in.Write(piece[:1]))(t)
			must(in.Write(piece[1:]))(t)
			time.Sleep(time.Millisecond)
		}
	}
	for answered := map[uint64]bool{}; len(answered) < len(lengths); {
		envelope := make([]byte, 5)
		must(io.ReadFull(answers, envelope))(t)
		message, got := make([]byte, binary.BigEndian.Uint32(envelope[1:])), new(pb.Answers)
		must(io.ReadFull(answers, message))(t)
		must(0, proto.Unmarshal(message, got))(t)
		for _, a := range got.Answers {
			if a.Failure != nil || answered[a.Id] {
				t.Fatalf("it gets %v", a)
			}
			answered[a.Id] = true
		}
	}
}
