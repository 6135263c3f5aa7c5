package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"rowlock/internal/net/certs"
	"rowlock/internal/net/certs/certstest"
	"rowlock/internal/net/wire"
)

// A shredder cuts what it writes at random places, and lets the reader find each piece by itself.
type shredder struct {
	net.Conn
	random *rand.Rand
	most   int
}

func (s shredder) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		n, err := s.Conn.Write(rest[:min(len(rest), 1+s.random.IntN(s.most))])
		rest = rest[n:]
		if err != nil {
			return 0, err
		}
		time.Sleep(20 * time.Microsecond)
	}
	return len(b), nil
}

// The poller reads once a turn, and TLS must pick up wherever that left it: in a header, a record or a message.
func TestThePollerReadsTLSHoweverItIsCut(t *testing.T) {
	folder := certstest.Load(t, certstest.Issue(t, certstest.NewAuthority(t), certs.Node, time.Hour))
	for name, c := range map[string]struct{ messages, largest, record, piece int }{
		"records cut into single bytes":    {10, 30, 100, 1},
		"the largest messages, cut":        {40, wire.MaxRequest, 1 << 20, 3000},
		"messages cut into tiny records":   {30, 200, 3, 1 << 20},
		"many messages in the same record": {5000, 50, 1 << 20, 1 << 20},
		"more than the buffers hold":       {1000, wire.MaxRequest, 1 << 20, 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			var stream []byte
			for i := range c.messages {
				size := max(c.largest*(i%2), random.IntN(c.largest))
				stream = append(binary.BigEndian.AppendUint32(stream, uint32(size)), bytes.Repeat([]byte{byte(i)}, size)...)
			}
			client, ended := echoOverTLS(t, folder, func(conn net.Conn) net.Conn { return shredder{conn, random, c.piece} })
			// Nothing is read back until all is written, so the echoes pile up in the other direction.
			for rest := stream; len(rest) > 0; {
				n, err := client.Write(rest[:min(len(rest), c.record)])
				rest = rest[n:]
				if err != nil {
					t.Fatal(err)
				}
			}
			echoed := new(bytes.Buffer)
			for buffer := make([]byte, 64<<10); echoed.Len() < len(greeting)+len(stream); {
				n, err := client.Read(buffer)
				echoed.Write(buffer[:n])
				if err != nil {
					t.Fatalf("after %d of %d bytes: %v", echoed.Len(), len(stream), err)
				}
			}
			if !bytes.Equal(echoed.Bytes()[len(greeting):], stream) {
				t.Error("the echo differs")
			}
			client.Write(binary.BigEndian.AppendUint32(nil, wire.MaxRequest+1))
			if err := <-ended; !errors.Is(err, ErrTooBig) {
				t.Errorf("the link ended with %v", err)
			}
		})
	}
}

type verbatim []byte

func (m verbatim) SizeVT() int                                  { return len(m) }
func (m verbatim) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, m), nil }

// echoOverTLS returns a connection, greeting sent, to a poller that sends back each message.
func echoOverTLS(t *testing.T, folder *certs.Folder, wrap func(net.Conn) net.Conn) (*tls.Conn, <-chan error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	ended := make(chan error, 1)
	go func() {
		c, _ := l.Accept()
		in := NewIncoming(c)
		link, err := in.Link(tls.Server(in, folder.Listening(certs.Client, Protocol)))
		if err == nil {
			poller := NewPoller()
			defer poller.Close()
			defer link.Free()
			err = poller.Each(link, new(Share), func(message []byte) error {
				for more := true; more; message, more = link.Next() {
					link.Queue(verbatim(message))
				}
				link.Flush()
				return nil
			})
		}
		ended <- err
	}()
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(time.Minute))
	config := folder.Dialling()
	config.ServerName, config.NextProtos, config.DynamicRecordSizingDisabled = "127.0.0.1", []string{Protocol}, true
	client := tls.Client(wrap(c), config)
	if _, err := client.Write(greeting); err != nil {
		t.Fatal(err)
	}
	return client, ended
}
