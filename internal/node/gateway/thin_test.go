package gateway_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "rowlock/internal/node/gateway/rowlockv1"
)

// thinRoute returns the address of a proxy for the shared cluster's first node. A full frame of HTTP/2 takes 0.4 s to reach the node.
func thinRoute(t testing.TB) (addr string) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	pass := func(from, to net.Conn, perByte time.Duration) {
		defer to.Close()
		for b := make([]byte, 1<<10); ; {
			n, err := from.Read(b)
			time.Sleep(time.Duration(n) * perByte)
			if _, failed := to.Write(b[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for outer, err := l.Accept(); err == nil; outer, err = l.Accept() {
			if inner, err := net.Dial("tcp", shared.Nodes()[0].HTTP); err == nil {
				go pass(outer, inner, 25*time.Microsecond)
				go pass(inner, outer, 0)
			}
		}
	}()
	return l.Addr().String()
}

func TestANodeShowsLifeWhileItReadsCommandsThatItCannotAnswer(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	s.do(lockIn(1, table, 0))
	waiting := lockIn(2, table, make([]int64, 1000)...)
	s.send(waiting)
	s.do(renewal())
	for _, node := range shared.Nodes() {
		must(0, s.connect(locksAt(t, node.HTTP)))(t)
		defer time.AfterFunc(patience, s.hangUp).Stop()
		s.send(waiting)
		must(s.rpc.Receive())(t)
	}
}

func TestANodeShowsLifeWhileItReadsShortMessagesThatItCannotAnswer(t *testing.T) {
	t.Parallel()
	s, table := openStream(t, sharedLocks(t)), newTable()
	s.do(lockIn(1, table, 0))
	time.Sleep(20 * time.Millisecond) // for its carrier to rest
	for txn := range uint64(20) {
		s.send(lockIn(2+txn, table, make([]int64, 20)...))
		time.Sleep(time.Millisecond)
	}
	defer time.AfterFunc(patience, s.hangUp).Stop()
	must(s.rpc.Receive())(t)
}

func TestPartOfAMessageRenewsTheLeasesOfAStreamThatIsPassedOn(t *testing.T) {
	t.Parallel()
	const lease, parts = 3 * time.Second, 100
	s, table := openStream(t, sharedLocks(t)), newTable()
	first := lockIn(1, table, 1)
	first.Begin.LeaseMs = uint32(lease.Milliseconds())
	s.do(first)

	body, sender := io.Pipe()
	defer sender.Close()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+shared.Nodes()[1].HTTP+pb.LocksStreamProcedure, body))(t)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Rowlock-Stream": {s.name}}
	defer must(h2c(t).Do(request))(t).Body.Close()
	message := bytes.Repeat(must(proto.Marshal(&pb.Commands{Received: s.received}))(t), parts)
	must(sender.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))))(t)
	for part := range slices.Chunk(message[:parts], 1) {
		must(sender.Write(part))(t)
		time.Sleep((lease + time.Second) / parts)
	}
	s.do(validateOf(1))
}

func TestTypeScriptGetsABacklogOfWaitingCallsThroughAThinRoute(t *testing.T) {
	t.Parallel()
	nextLine := script(t, thinRoute(t), newTable(), `
		const client = new Client([address]), leaseMs = 60_000;
		const [holder, ...waiters] = await Promise.all(Array.from({ length: 9 }, () => client.begin({ leaseMs })));
		await holder.lock(table, 'EXCLUSIVE', [0]);
		const granted = waiters.map((txn) => txn.lock(table, 'SHARED', Array(1000).fill(0)));
		await holder.validate({ signal: AbortSignal.timeout(30_000) });
		await Promise.all([holder.release(), ...granted]);
		console.log('ok');`)
	if got := nextLine(); got != "ok" {
		t.Fatal(got)
	}
}
