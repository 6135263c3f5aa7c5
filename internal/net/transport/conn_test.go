package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"rowlock/internal/net/wire"
)

func pair(t *testing.T) (client, server *Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	accepted := make(chan *Conn)
	go func() {
		c, _ := l.Accept()
		in := NewIncoming(c)
		link, _ := in.Link(in)
		accepted <- link
	}()
	c, err := net.Dial("tcp", l.Addr().String())
	if err == nil {
		client, err = Client(t.Context(), c, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	server = <-accepted
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	return client, server
}

// Nobody reads until all is written, and that is far more than the kernel holds.
func TestWritersNeverBlockAndKeepTheirOrder(t *testing.T) {
	client, server := pair(t)
	const writers, each = 4, 300
	var writing sync.WaitGroup
	for writer := range uint64(writers) {
		writing.Go(func() {
			for id := range uint64(each) {
				server.Queue(&wire.Reply{Txn: writer, Id: id, Ranges: make([]byte, id*200)})
				server.Flush()
			}
		})
	}
	writing.Wait()
	var next [writers]uint64
	for range writers * each {
		var reply wire.Reply
		message, err := client.Read()
		if err = errors.Join(err, reply.UnmarshalVT(message)); err != nil {
			t.Fatal(err)
		}
		if reply.Id != next[reply.Txn] || len(reply.Ranges) != int(reply.Id)*200 {
			t.Fatalf("writer %d's message %d came in place of %d", reply.Txn, reply.Id, next[reply.Txn])
		}
		next[reply.Txn]++
	}
}

func TestAMessageIsOverwrittenWhenTheNextIsRead(t *testing.T) {
	client, server := pair(t)
	server.Queue(&wire.Reply{Text: "first"})
	server.Queue(&wire.Reply{Text: "second"})
	server.Flush()
	first, _ := client.Read()
	wasWhole := bytes.HasSuffix(first, []byte("first"))
	if second, err := client.Read(); !wasWhole || bytes.HasSuffix(first, []byte("first")) || !bytes.HasSuffix(second, []byte("second")) {
		t.Errorf("the messages are %q and %q: %v", first, second, err)
	}
}

// greet opens a link to a node that answers with these numbers after the magic.
func greet(t *testing.T, versions ...byte) (*Conn, error) {
	near, far := net.Pipe()
	go func() {
		io.CopyN(io.Discard, far, int64(len(greeting)))
		far.Write(append([]byte(magic), versions...))
	}()
	return Client(t.Context(), near, nil)
}

func TestAnotherVersionIsNamed(t *testing.T) {
	for name, versions := range map[string][]byte{"version 99": {99, 99}, "version 98-99": {99, 98}, "version 5": {5}} {
		if _, err := greet(t, versions...); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALaterReleaseIsSpokenToInThisVersion(t *testing.T) {
	c, err := greet(t, wire.Version+1, wire.Version)
	if err != nil || c.Version() != wire.Version {
		t.Fatal(c, err)
	}
	c.Close()
}

func FuzzRead(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 8, 2, 0, 0, 0, 0, 0, 0, 0, 5, 1})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, stream []byte) {
		near, far := net.Pipe()
		go func() {
			far.Write(stream)
			far.Close()
		}()
		s := &socket{Conn: near}
		c := newConn(s, s, wire.MaxRequest, wire.Version)
		defer c.Close()
		for rest := stream; ; {
			message, ok := c.Next()
			if !ok {
				var err error
				if message, err = c.Read(); err != nil {
					return
				}
			}
			rest = rest[headerLen:]
			if len(message) > wire.MaxRequest || !bytes.HasPrefix(rest, message) {
				t.Fatalf("read %x from %x", message, rest)
			}
			rest = rest[len(message):]
		}
	})
}
