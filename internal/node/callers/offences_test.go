package callers_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"rowlock/internal/net/certs"
	"rowlock/internal/net/transport"
	"rowlock/internal/net/wire"
	pb "rowlock/internal/node/gateway/rowlockv1"
)

// An offender is a process of its own, so that its work does not show in the bystanders' times.
type offender struct {
	Addr, HTTP string
	Certs      string // empty without TLS
	From       []string
	Offences   []string
}

// An offence is repeated on so many connections at once. One that the node closes is opened again straight away.
type offence struct {
	name        string
	connections int
	commit      func(o offender, ctx context.Context, i int)
	byStranger  bool
	// A flood is of whole requests, whose answers are read. It gets all the CPU that is to spare, so it does raise the p99 of others.
	flood bool
	// One that fills lock memory leaves others only a ration, which is for a few hundred transactions at once here. They must keep
	// what they hold, and be served one at a time.
	fills bool
	// A forger's. The node may well keep up with its few links, and names only a caller that it has had to hold back.
	forged bool
	// It is left out of the runs that combine offences.
	alone bool
	// The least that its node has. A small node has room for too few calls to pass its allowance, even if they are not charged in full.
	lockMemory int64
}

var offences = []offence{
	{name: "unfinished keep-alives", connections: 34, commit: offender.leaveBodyUnfinished},
	{name: "unfinished streams", connections: 16, commit: func(o offender, ctx context.Context, i int) {
		o.openStreams(ctx, i, func(c *h2) error {
			return c.open("POST", pb.LocksKeepAliveProcedure, "content-type", "application/json")
		})
	}},
	{name: "unread answers", connections: 16, commit: func(o offender, ctx context.Context, i int) {
		o.openStreams(ctx, i, func(c *h2) error { return c.open("GET", []string{"/v1/owner?table=1", "/healthz"}[i%2]) })
	}},
	{name: "unread scrapes", connections: 8, commit: func(o offender, ctx context.Context, i int) {
		o.openStreams(ctx, i, func(c *h2) error { return c.open("GET", "/metrics") })
	}},
	// net/http answers these by itself, and calls no handler.
	{name: "malformed streams", connections: 64, commit: func(o offender, ctx context.Context, i int) {
		o.openStreams(ctx, i, func(c *h2) error { return c.open("GET", "/healthz", "connection", "close") })
	}},
	{name: "streams that are reset", connections: 8, commit: func(o offender, ctx context.Context, i int) {
		o.openStreams(ctx, i, func(c *h2) error {
			_ = c.open("POST", pb.LocksKeepAliveProcedure, "content-type", "application/json")
			return c.WriteRSTStream(c.stream, http2.ErrCodeCancel)
		})
	}},
	{name: "pings", connections: 8, commit: func(o offender, ctx context.Context, i int) {
		o.openStreams(ctx, i, func(c *h2) error { return c.WritePing(false, [8]byte{}) })
	}},
	{name: "costly keep-alives", connections: 100, commit: func(o offender, ctx context.Context, i int) { o.keepNothingAlive(ctx, i, 10_000) }, flood: true},
	{name: "endless keep-alives", connections: 300, commit: func(o offender, ctx context.Context, i int) { o.keepNothingAlive(ctx, i, 1) }, flood: true},
	{name: "hoarded calls and transactions", connections: 1, commit: offender.hoard},
	{name: "wide calls", connections: 32, commit: offender.lockWidely, flood: true},
	{name: "wide calls of large transactions", connections: 32, commit: offender.lockWidelyWhenLarge, flood: true, alone: true},
	{name: "wide calls over long ranges", connections: 1, commit: offender.waitOverLongRanges, flood: true, alone: true, lockMemory: 1 << 30},
	{name: "endless reflection", connections: 200, commit: offender.reflect, flood: true, alone: true},
	{name: "endless batches of commands", connections: 100, commit: offender.sendBatches, flood: true, alone: true},
	{name: "links that are not read", connections: 500, commit: offender.leaveLinkUnread},
	{name: "links that ignore their credit", connections: 300, commit: offender.floodLink, flood: true},
	{name: "costly requests on one link", connections: 1, commit: forge((*forger).askCostly), flood: true, forged: true},
	{name: "costly requests on many links", connections: 16, commit: forge((*forger).askCostly), flood: true, forged: true},
	{name: "links that lie about credit", connections: 50, commit: forge((*forger).lieAboutCredit), flood: true, forged: true},
	{name: "links that flap", connections: 2, commit: forge((*forger).flap), flood: true, forged: true},
	{name: "tangled links", connections: 8, commit: forge((*forger).tangle), flood: true, forged: true},
	{name: "links that pester", connections: 8, commit: forge((*forger).pester), flood: true, forged: true},
	{name: "links that stampede", connections: 2, commit: forge((*forger).stampede), flood: true, forged: true},
	{name: "overfull requests on links", connections: 16, commit: forge((*forger).overfillRequests), flood: true, forged: true},
	{name: "deferred rollbacks", connections: 4, commit: forge((*forger).deferRollbacks), flood: true, fills: true, forged: true},
	{name: "abandoned clients", connections: 16, commit: forge((*forger).abandon), flood: true, fills: true, forged: true},
	{name: "filled memory", connections: 1, commit: forge((*forger).fillMemory), flood: true, fills: true, forged: true},
	{name: "stalled handshakes", connections: 3000, commit: offender.stallHandshake, byStranger: true},
	{name: "endless probes", connections: 200, commit: offender.probe, byStranger: true},
}

func (o offender) run(ctx context.Context) {
	var running sync.WaitGroup
	for _, offence := range offences {
		for i := 0; i < offence.connections && slices.Contains(o.Offences, offence.name); i++ {
			running.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					attempt, hangUp := context.WithCancel(ctx)
					offence.commit(o, attempt, i)
					hangUp()
				}
			})
		}
	}
	running.Wait()
}

// dial returns nil if it fails. The connection is closed when ctx ends.
func (o offender) dial(ctx context.Context, i int, addr string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(o.From[i%len(o.From)])}}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn
}

// presenting returns nil for no folder.
func presenting(dir string, protocols ...string) *tls.Config {
	if dir == "" {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, certs.CertFile), filepath.Join(dir, certs.KeyFile))
	if err != nil {
		panic(err)
	}
	return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{pair}, NextProtos: protocols}
}

func (o offender) dialHTTP(ctx context.Context, i int, protocol string) net.Conn {
	conn := o.dial(ctx, i, o.HTTP)
	if conn == nil || o.Certs == "" {
		return conn
	}
	return tls.Client(conn, presenting(o.Certs, protocol))
}

func (o offender) leaveBodyUnfinished(ctx context.Context, i int) {
	if conn := o.dialHTTP(ctx, i, "http/1.1"); conn != nil {
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 1000000\r\n\r\n", pb.LocksKeepAliveProcedure)
		// Pieces of every size fill whatever room there is, to the last few bytes.
		conn.Write(bytes.Repeat([]byte(" "), 900_000>>(i/2)))
		io.Copy(io.Discard, conn)
	}
}

// keepNothingAlive sends whole requests, for so many unknown transactions, as fast as the node takes them. It reads the answers.
func (o offender) keepNothingAlive(ctx context.Context, i, txns int) {
	conn := o.dialHTTP(ctx, i, "http/1.1")
	if conn == nil {
		return
	}
	go io.Copy(io.Discard, conn)
	body := `{"txns":[""` + strings.Repeat(`,""`, txns-1) + `]}`
	request := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		pb.LocksKeepAliveProcedure, len(body), body)
	for err := error(nil); err == nil; {
		_, err = io.WriteString(conn, request)
	}
}

// An h2 is an HTTP/2 connection that reads its socket, but gives no stream any window for an answer.
type h2 struct {
	*http2.Framer
	scheme  string
	stream  uint32
	block   bytes.Buffer
	encoder *hpack.Encoder
}

func (o offender) openStreams(ctx context.Context, i int, next func(*h2) error) {
	conn := o.dialHTTP(ctx, i, "h2")
	if conn == nil {
		return
	}
	c := &h2{Framer: http2.NewFramer(conn, nil), scheme: scheme(o.Certs)}
	c.encoder = hpack.NewEncoder(&c.block)
	io.WriteString(conn, http2.ClientPreface)
	go func() {
		io.Copy(io.Discard, conn)
		conn.Close()
	}()
	for err := c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}); err == nil; err = next(c) {
	}
}

// open sends the headers of a request. A GET ends with them, and a POST never does.
func (c *h2) open(method, path string, more ...string) error {
	c.block.Reset()
	for pair := range slices.Chunk(append([]string{":method", method, ":scheme", c.scheme, ":authority", "localhost", ":path", path}, more...), 2) {
		c.encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	c.stream += 1 + c.stream%2
	return c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: c.block.Bytes(), EndHeaders: true, EndStream: method == "GET"})
}

func (o offender) publicAPI(ctx context.Context) pb.LocksClient {
	return pb.NewLocksClient(o.web(ctx), scheme(o.Certs)+"://"+o.HTTP, connect.WithGRPC())
}

// web returns a client of HTTP/2 whose connection is closed when ctx ends.
func (o offender) web(ctx context.Context) *http.Client {
	web := webClient(o.Certs, true)
	web.Transport.(*http.Transport).DialContext = func(_ context.Context, _, addr string) (net.Conn, error) {
		if conn := o.dial(ctx, 0, addr); conn != nil {
			return conn, nil
		}
		return nil, net.ErrClosed
	}
	return web
}

// lockWidely makes calls of thousands of parts, all for the same keys. Each answer makes the gateway's client go through all parts of its call.
func (o offender) lockWidely(ctx context.Context, _ int) { o.lockWidelyAfter(ctx, nil) }

// An overloaded client does not refuse the calls of a transaction that has locked 1,000 keys.
func (o offender) lockWidelyWhenLarge(ctx context.Context, _ int) {
	o.lockWidelyAfter(ctx, firstKeys(1000))
}

func firstKeys(n int64) (keys []*pb.Key) {
	for key := range n {
		keys = append(keys, &pb.Key{Int: &key})
	}
	return keys
}

func (o offender) lockWidelyAfter(ctx context.Context, first []*pb.Key) {
	keys, wide := firstKeys(64), new(pb.LockAllRequest)
	for table := range uint64(128) {
		wide.Requests = append(wide.Requests, &pb.TableKeys{Table: 1000 + table, Sharded: true, Mode: pb.Mode_EXCLUSIVE, Keys: keys})
	}
	locks := o.publicAPI(ctx)
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if begun, err := locks.Begin(ctx, &pb.BeginRequest{LeaseMs: 600_000}); err == nil {
			if wide.Txn = begun.Txn; first != nil {
				locks.Lock(ctx, &pb.LockRequest{Txn: begun.Txn, Table: 999, Mode: pb.Mode_SHARED, Keys: first})
			}
			locks.LockAll(ctx, wide)
			locks.Release(ctx, &pb.ReleaseRequest{Txn: begun.Txn})
		}
	}
}

// waitOverLongRanges leaves calls of 11 KiB waiting, each of whose thousand grants repeats 32 KiB of ranges.
func (o offender) waitOverLongRanges(ctx context.Context, _ int) {
	const first, blocked = 5000, 1 << 30 // the parts of lower tables are granted first
	locks := o.publicAPI(ctx)
	for table := uint64(first); ctx.Err() == nil; table++ {
		begun, err := locks.Begin(ctx, &pb.BeginRequest{LeaseMs: 600_000})
		if err != nil {
			return
		} else if table == first {
			locks.Lock(ctx, exclusive(begun.Txn, blocked, 0))
			continue
		}
		locks.Lock(ctx, &pb.LockRequest{Txn: begun.Txn, Table: 999, Mode: pb.Mode_SHARED, Keys: firstKeys(1000)})
		for n := range byte(16) {
			lo, hi := bytes.Repeat([]byte{2 * n}, 1024), bytes.Repeat([]byte{2*n + 1}, 1024)
			locks.LockRange(ctx, &pb.LockRangeRequest{Txn: begun.Txn, Table: table, Mode: pb.Mode_EXCLUSIVE, Lo: &pb.Key{Bytes: lo}, Hi: &pb.Key{Bytes: hi}})
		}
		requests := slices.Repeat([]*pb.TableKeys{{Table: table, Mode: pb.Mode_EXCLUSIVE, Keys: []*pb.Key{{Bytes: []byte{1}}}}}, 1023)
		go locks.LockAll(ctx, &pb.LockAllRequest{Txn: begun.Txn, Requests: append(requests, &pb.TableKeys{Table: blocked, Mode: pb.Mode_SHARED, Keys: firstKeys(1)})})
		time.Sleep(50 * time.Millisecond)
	}
}

// reflect asks for one large file over and over in one stream, and reads the answers.
func (o offender) reflect(ctx context.Context, _ int) {
	const file = "google/protobuf/descriptor.proto"
	question := append([]byte{3<<3 | 2, byte(len(file))}, file...) // file_by_filename
	body := bytes.Repeat(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(question))), question...), 2000)
	r, _ := http.NewRequestWithContext(ctx, "POST", scheme(o.Certs)+"://"+o.HTTP+"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", bytes.NewReader(body))
	r.Header.Set("Content-Type", "application/grpc")
	if response, err := o.web(ctx).Do(r); err == nil {
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}

// sendBatches runs whole transactions in a stream, as fast as the node takes them.
func (o offender) sendBatches(ctx context.Context, i int) {
	rpc, err := o.publicAPI(ctx).Stream(ctx)
	if err != nil {
		return
	}
	defer rpc.CloseRequest()
	var received atomic.Uint64
	go func() {
		for batch, err := rpc.Receive(); err == nil; batch, err = rpc.Receive() {
			received.Add(uint64(len(batch.Answers)))
		}
	}()
	for id := uint64(0); err == nil; {
		batch := &pb.Commands{Received: received.Load()}
		for ; len(batch.Commands) < 500; id += 2 {
			lock := &pb.Command_Lock{Lock: exclusive("", 667, int64(i)<<32+int64(id))}
			batch.Commands = append(batch.Commands, &pb.Command{Id: id + 1, Txn: id + 1, Request: lock}, &pb.Command{Id: id + 2, Txn: id + 1, Request: &pb.Command_Release{}})
		}
		err = rpc.Send(batch)
	}
}

// hoard takes all the waiting calls and open transactions that it can get, and keeps trying for more.
func (o offender) hoard(ctx context.Context, i int) {
	locks := o.publicAPI(ctx)
	for n := 0; ctx.Err() == nil; n++ {
		begun, err := locks.Begin(ctx, &pb.BeginRequest{LeaseMs: 600_000})
		if err != nil {
			time.Sleep(10 * time.Millisecond)
		} else if n < 1000 {
			go locks.Lock(ctx, exclusive(begun.Txn, 666, 1))
		}
	}
}

// dialLink returns nil if it fails.
func (o offender) dialLink(ctx context.Context, i int) (_ *transport.Conn, client uint64) {
	conn := o.dial(ctx, i, o.Addr)
	if conn == nil {
		return nil, 0
	}
	return o.openLink(ctx, i, conn)
}

func (o offender) openLink(ctx context.Context, i int, conn net.Conn) (_ *transport.Conn, client uint64) {
	link, err := transport.Client(ctx, conn, presenting(o.Certs))
	if err != nil {
		return nil, 0
	}
	token := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(i)), uint64(time.Now().UnixNano()))
	link.Queue(&wire.Request{Op: wire.Op_HELLO, Hello: &wire.Hello{Token: token, Generation: 1, LeaseNs: int64(time.Hour)}})
	return link, wire.ClientID(token)
}

// floodLink sends requests as fast as the node takes them, and reads the replies. It encodes only one and decodes none.
// Otherwise the race detector would make it slower than the node, which would then have no flood to hold back.
func (o offender) floodLink(ctx context.Context, i int) {
	conn := o.dial(ctx, i, o.Addr)
	if conn == nil {
		return
	}
	conn.(*net.TCPConn).SetWriteBuffer(64 << 10) // or hundreds of links would take a gigabyte of the kernel's memory
	link, _ := o.openLink(ctx, i, conn)
	if link == nil {
		return
	}
	link.Flush()
	go func() {
		io.Copy(io.Discard, link.Stream())
		link.Close()
	}()
	renew, _ := (&wire.Request{Op: wire.Op_PING}).MarshalVT()
	burst := bytes.Repeat(append(binary.BigEndian.AppendUint32(nil, uint32(len(renew))), renew...), 5000)
	for err := error(nil); err == nil; link.AwaitSent() {
		_, err = link.Stream().Write(burst)
	}
}

func (o offender) leaveLinkUnread(ctx context.Context, i int) {
	link, _ := o.dialLink(ctx, i)
	if link == nil {
		return
	}
	for range 20 { // for long enough that it does not look unused
		link.Queue(&wire.Request{Op: wire.Op_LOOKUP})
		link.Flush()
		time.Sleep(500 * time.Millisecond)
	}
}

// stallHandshake sends all but the end of a certificate of 250 kB.
func (o offender) stallHandshake(ctx context.Context, i int) {
	if conn := o.dial(ctx, i, []string{o.HTTP, o.HTTP, o.Addr}[i%3]); conn != nil {
		config := presenting(o.Certs)
		pair := config.Certificates[0]
		pair.Certificate = [][]byte{hugeCertificate}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
		tls.Client(&cutShort{conn, len(hugeCertificate)}, config).Handshake()
		io.Copy(io.Discard, conn)
	}
}

// probe sends as many headers as any stranger may on half of its connections, and none on the others.
func (o offender) probe(ctx context.Context, i int) {
	if conn := o.dial(ctx, i, o.HTTP); conn != nil {
		io.WriteString(conn, "GET /probe/ready HTTP/1.1\r\n"+strings.Repeat("a:\r\n", i/2%2*4000)+"\r\n")
		io.Copy(io.Discard, conn)
	}
}

var hugeCertificate = make([]byte, 250_000)

// cutShort drops all that is written after so many bytes.
type cutShort struct {
	net.Conn
	left int
}

func (c *cutShort) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b[:min(len(b), c.left)])
	c.left -= n
	return len(b), err
}
