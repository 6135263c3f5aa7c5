package transport

import (
	"context"
	"encoding/binary"
	"net"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// overGRPC makes every link without TLS one gRPC stream, to measure that against frames. Both ends must agree.
// It goes only so far: a write blocks when the peer has stopped reading.
var overGRPC = os.Getenv("ROWLOCK_LINK") == "grpc"

// window is fixed, which turns off gRPC's estimating pings, and large, so that it never holds a message back.
const window = 16 << 20

type grpcStream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// encoded passes on messages that are encoded already, by the same generated code as frames use.
type encoded struct{}

func (encoded) Name() string                  { return "encoded" }
func (encoded) Marshal(m any) ([]byte, error) { return m.([]byte), nil }
func (encoded) Unmarshal(b []byte, m any) error {
	*m.(*[]byte) = b
	return nil
}

var linkStream = grpc.StreamDesc{StreamName: "Link", ClientStreams: true, ServerStreams: true}

func dialGRPC(c net.Conn) (*Conn, error) {
	client, err := grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return c, nil }),
		grpc.WithInitialWindowSize(window), grpc.WithInitialConnWindowSize(window))
	if err != nil {
		return nil, err
	}
	stream, err := client.NewStream(context.Background(), &linkStream, "/rowlock.Node/Link", grpc.ForceCodec(encoded{}))
	if err != nil {
		_ = client.Close()
		return nil, err
	}
	return &Conn{stream: c, socket: &socket{Conn: c}, grpc: stream, stopGRPC: func() { _ = client.Close() }}, nil
}

func acceptGRPC(c net.Conn) *Conn {
	streams := make(chan grpc.ServerStream, 1)
	server := grpc.NewServer(grpc.ForceServerCodec(encoded{}), grpc.InitialWindowSize(window), grpc.InitialConnWindowSize(window),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			streams <- stream
			<-stream.Context().Done()
			return nil
		}))
	l := make(oneConn, 1)
	l <- c
	go func() { _ = server.Serve(l) }()
	return &Conn{stream: c, socket: &socket{Conn: c}, grpc: <-streams, stopGRPC: server.Stop}
}

// sendGRPC sends each of the frames in b as a message. gRPC's own writer puts them into one write.
func (c *Conn) sendGRPC(b []byte) (err error) {
	for len(b) > 0 && err == nil {
		end := headerLen + int(binary.BigEndian.Uint32(b))
		err, b = c.grpc.SendMsg(b[headerLen:end]), b[end:]
	}
	return err
}

// A oneConn is a listener for a connection that has been accepted already.
type oneConn chan net.Conn

func (l oneConn) Accept() (net.Conn, error) {
	if c, ok := <-l; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l oneConn) Close() error {
	close(l)
	return nil
}

func (oneConn) Addr() net.Addr { return &net.TCPAddr{} }
