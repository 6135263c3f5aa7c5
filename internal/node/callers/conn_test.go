package callers_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"rowlock/internal/node/api"
	"rowlock/internal/node/callers"
	"rowlock/lab/local"
	"rowlock/lab/local/localtest"
	"rowlock/lab/suite"
)

// net/http resets a stream that has a malformed header, and does not note its number. So it takes lower numbers afterwards.
func TestNoOrderOfStreamsEndsTheNode(t *testing.T) {
	cluster := localtest.Start(t, local.Config{TLS: true})
	node := cluster.Nodes()[0]
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	streams := []uint32{101, 3, 5, 103}
	offender{HTTP: node.HTTP, Certs: cluster.Certs("client"), From: []string{"127.0.0.1"}}.openStreams(ctx, 0, func(c *h2) error {
		if len(streams) == 0 {
			return io.EOF
		}
		defer time.Sleep(200 * time.Millisecond) // for the request to reach the handler
		c.stream, streams = streams[0]-2, streams[1:]
		if c.stream == 99 {
			return c.open("GET", "/healthz", "Upper-Case", "is malformed")
		}
		return c.open("GET", "/healthz")
	})
	time.Sleep(time.Second)
	admin, err := api.NewClient(cluster.Certs("admin"))
	check(t, err)
	localtest.Eventually(t, "the node is ready", func() bool {
		if !cluster.Running(0) {
			t.Fatal("four requests with a client's certificate have ended the node")
		}
		return admin.Ready(t.Context(), node.Addr) == nil
	})
}

// This is the offence "malformed streams" on one connection, after a malformed header on the highest stream that there is.
func TestRequestsOnLowerStreamsStayWithinTheNodesMemory(t *testing.T) {
	suite.Long(t)
	const lockMemory = 64 << 20
	const allowed = lockMemory*3/2 + 512<<20
	cluster := localtest.Start(t, local.Config{TLS: true, LockMemory: lockMemory})
	node := cluster.Nodes()[0]
	admin, err := api.NewClient(cluster.Certs("admin"))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	go func() {
		defer cancel() // the node has hung up
		offender{HTTP: node.HTTP, Certs: cluster.Certs("client"), From: []string{"127.0.0.1"}}.openStreams(ctx, 0, func(c *h2) error {
			if c.stream != 0 {
				return c.open("GET", "/healthz", "connection", "close", "filler", strings.Repeat("~", 1024))
			}
			c.stream = 1<<31 - 3
			err := c.open("GET", "/healthz", "Upper-Case", "is malformed")
			c.stream = 1
			c.encoder.SetMaxDynamicTableSizeLimit(256) // so the filler is sent each time, and no frame is small
			return err
		})
	}()
	for over := false; !over; time.Sleep(250 * time.Millisecond) {
		over = ctx.Err() != nil
		stats, err := admin.Stats(t.Context(), node.Addr)
		check(t, err)
		if stats.PeakRSS > allowed {
			t.Fatalf("one connection took the node to %d MiB, and is allowed %d", stats.PeakRSS>>20, allowed>>20)
		}
	}
}

// dialFrontend connects to a Frontend in this process, which has no TLS and answers every request with 404.
func dialFrontend(t *testing.T) (*callers.Frontend, net.Conn) {
	return dialHandler(t, http.NotFound)
}

func dialHandler(t *testing.T, handler http.HandlerFunc) (*callers.Frontend, net.Conn) {
	front := callers.New(callers.Config{Handler: handler, Essential: func(*http.Request) bool { return false }})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go front.Serve(l)
	conn, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	t.Cleanup(func() {
		conn.Close()
		l.Close()
		front.Close(0)
	})
	check(t, conn.SetDeadline(time.Now().Add(localtest.Patience)))
	return front, conn
}

// net/http would read it as HTTP/1, while its requests were counted as those of HTTP/2.
func TestHalfAPrefaceGetsNoAnswer(t *testing.T) {
	_, conn := dialFrontend(t)
	io.WriteString(conn, "PRI * HTTP/2.0\r\nHost: localhost\r\n\r\n")
	if answer, err := io.ReadAll(conn); len(answer) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("it was answered %q, and then: %v", answer, err)
	}
}

func TestNeedlessFramesAreStepsHoweverLarge(t *testing.T) {
	for name, kind := range map[string]http2.FrameType{"of no known kind": 0xee, "of a body that nobody reads": http2.FrameData} {
		t.Run(name, func(t *testing.T) {
			front, conn := dialFrontend(t)
			io.WriteString(conn, http2.ClientPreface)
			go io.Copy(io.Discard, conn)
			c := &h2{Framer: http2.NewFramer(conn, nil), scheme: "http"}
			c.encoder = hpack.NewEncoder(&c.block)
			check(t, errors.Join(c.WriteSettings(), c.open("GET", "/")))
			for !front.Limiting() {
				check(t, c.WriteRawFrame(kind, 0, c.stream, make([]byte, 1024)))
			}
		})
	}
}

// net/http keeps about a hundred bytes for each header that it has parsed, however short.
func TestUnfinishedHeadersOfHTTP1AreCharged(t *testing.T) {
	const headers = 4000
	front, conn := dialFrontend(t)
	used := func() int64 {
		used, _ := front.HTTPMemory()
		return used
	}
	head := []byte("GET / HTTP/1.1\r\nHost: localhost\r\n")
	for i := range headers {
		head = fmt.Appendf(head, "%x:\r\n", i)
	}
	conn.Write(head)
	localtest.Eventually(t, "the headers are charged", func() bool { return used() > 100*headers })
	io.WriteString(conn, "\r\n")
	_, err := conn.Read(make([]byte, 1))
	check(t, err)
	localtest.Eventually(t, "their charge ends with the request", func() bool { return used() < 100*headers })
}

// net/http would reset a stream that passed a window.
func TestUnreadBodiesAreChargedAndHoldUpNoOther(t *testing.T) {
	const requests, frames, frameBytes = 100, 4, 16 << 10
	const sent = requests * frames * frameBytes
	var read atomic.Int64
	held, letRead := context.WithCancel(t.Context())
	defer letRead()
	front, conn := dialHandler(t, func(_ http.ResponseWriter, r *http.Request) {
		<-held.Done()
		n, _ := io.Copy(io.Discard, r.Body)
		read.Add(n)
	})
	used := func() int64 {
		used, _ := front.HTTPMemory()
		return used
	}
	io.WriteString(conn, http2.ClientPreface)
	go io.Copy(io.Discard, conn)
	c := &h2{Framer: http2.NewFramer(conn, nil), scheme: "http"}
	c.encoder = hpack.NewEncoder(&c.block)
	check(t, c.WriteSettings())
	for range requests {
		check(t, c.open("POST", "/"))
		for i := range frames {
			check(t, c.WriteData(c.stream, i == frames-1, make([]byte, frameBytes)))
		}
	}
	localtest.Eventually(t, "the bodies are charged", func() bool { return used() > sent+requests*32<<10 })
	letRead()
	localtest.Eventually(t, "all are read, and their charge ends", func() bool { return read.Load() == sent && used() < sent/10 })
}
