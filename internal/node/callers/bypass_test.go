package callers

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"rowlock/internal/notify"
	"rowlock/lab/suite"
)

// A strictPeer speaks HTTP/2 frame by frame, and fails the test if the node sends more than a window allows.
type strictPeer struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
	block  bytes.Buffer
	fields *hpack.Encoder

	initial int
	mayGet  map[uint32]int // by stream, with 0 for the connection
	maySend map[uint32]int
	got     map[uint32][]byte
	ended   map[uint32]bool
	acks    int
}

// newStrictPeer connects to a Frontend that bypasses /stream, and gives each stream so large a window.
func newStrictPeer(t *testing.T, window int, handler http.HandlerFunc) *strictPeer {
	front := New(Config{Handler: handler, Essential: func(*http.Request) bool { return true }, Shortcuts: Shortcuts{Stream: "/stream", Begin: "/begin", Refusal: http.Header{"Refused": {"yes"}}}})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go front.Serve(l)
	socket, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		socket.Close()
		l.Close()
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if used, _ := front.HTTPMemory(); used == 0 {
				break
			} else if time.Since(began) > 5*time.Second {
				t.Fatalf("%d bytes are still charged", used)
			}
		}
		front.Close(0)
	})
	p := &strictPeer{Framer: http2.NewFramer(socket, socket), t: t, socket: socket, initial: window,
		mayGet: map[uint32]int{0: firstWindow}, maySend: map[uint32]int{0: firstWindow}, got: map[uint32][]byte{}, ended: map[uint32]bool{}}
	p.fields = hpack.NewEncoder(&p.block)
	_ = socket.SetDeadline(time.Now().Add(patience / 2))
	_, _ = io.WriteString(socket, http2Preface)
	p.must(p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(window)}, http2.Setting{ID: http2.SettingMaxFrameSize, Val: 1 << 20}))
	return p
}

func (p *strictPeer) must(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

func (p *strictPeer) open(stream uint32, path string, more ...hpack.HeaderField) {
	p.block.Reset()
	for _, f := range append([]hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}}, more...) {
		p.must(p.fields.WriteField(f))
	}
	p.mayGet[stream], p.maySend[stream] = p.initial, firstWindow
	p.must(p.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: p.block.Bytes(), EndHeaders: true, PadLength: 3, Priority: http2.PriorityParam{Weight: 7}}))
}

func (p *strictPeer) give(stream uint32, bytes int) {
	p.mayGet[stream] += bytes
	p.must(p.WriteWindowUpdate(stream, uint32(bytes)))
}

func (p *strictPeer) read() {
	p.t.Helper()
	frame, err := p.ReadFrame()
	p.must(err)
	p.take(frame)
}

func (p *strictPeer) take(frame http2.Frame) {
	p.t.Helper()
	switch stream := frame.Header().StreamID; f := frame.(type) {
	case *http2.DataFrame:
		p.got[stream], p.ended[stream] = append(p.got[stream], f.Data()...), f.StreamEnded()
		for _, window := range []uint32{0, stream} {
			if p.mayGet[window] -= int(f.Length); p.mayGet[window] < 0 {
				p.t.Fatalf("the node has passed the window of stream %d by %d bytes", window, -p.mayGet[window])
			}
		}
	case *http2.RSTStreamFrame:
		p.ended[stream] = true
	case *http2.WindowUpdateFrame:
		p.maySend[stream] += int(f.Increment)
	case *http2.PingFrame:
		p.acks++
	}
}

// echo answers with the request's body. A second goroutine borrows the Bypass, and leaves what it cannot write to the handler.
func echo(w http.ResponseWriter, r *http.Request) {
	charge, arrived := ChargeOf(r.Context()), notify.New()
	b := charge.Bypass()
	go func() {
		for {
			select {
			case <-r.Context().Done():
				return
			case <-arrived:
			}
			for again := true; again; {
				come, written := b.Peek(), 0
				if len(come) > 0 && b.TryWrite(come[:1], come[1:]) {
					written = len(come)
				}
				charge.Progressed(1)
				again = b.Advance(written, len(come), written == 0)
			}
		}
	}()
	for buffer := make([]byte, 40<<10); ; b.Lend(arrived.Send) {
		n, err := r.Body.Read(buffer)
		if err != nil {
			return
		}
		charge.Progressed(1)
		_, _ = w.Write(buffer[:n])
		w.(http.Flusher).Flush()
	}
}

// The peer returns its windows as late as libraries do, which is when half has been used.
func TestBypassesAndOtherAnswersKeepToThePeersWindowsAndLoseNothing(t *testing.T) {
	const length = 1 << 20
	for _, window := range []int{1000, firstWindow, 1 << 30} {
		t.Run(fmt.Sprint(window), func(t *testing.T) {
			dice, text := rand.New(rand.NewPCG(1, uint64(window))), make([]byte, length)
			_, _ = rand.NewChaCha8([32]byte{}).Read(text)
			p := newStrictPeer(t, window, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/stream" {
					echo(w, r)
				} else {
					ChargeOf(r.Context()).Progressed(length) // or the updates of a small window would be slowed as a flood
					_, _ = w.Write(text)
				}
			})
			p.open(1, "/stream")
			p.open(3, "/stream")
			p.open(5, "/other")
			for sent := map[uint32]int{}; !p.ended[1] || !p.ended[3] || !p.ended[5]; {
				for _, stream := range []uint32{1, 3} {
					padding := make([]byte, dice.IntN(256))
					cost := 1 + len(padding)
					if n := min(1+dice.IntN(1<<(5+dice.IntN(9))), length-sent[stream], min(p.maySend[0], p.maySend[stream])-cost); n > 0 {
						p.must(p.WriteDataPadded(stream, sent[stream]+n == length, text[sent[stream]:][:n], padding))
						sent[stream], p.maySend[0], p.maySend[stream] = sent[stream]+n, p.maySend[0]-n-cost, p.maySend[stream]-n-cost
					}
				}
				p.read()
				for stream, left := range p.mayGet {
					if full := map[bool]int{true: firstWindow, false: window}[stream == 0]; left <= full/2 && !p.ended[stream] {
						p.give(stream, full-left)
					}
				}
			}
			for stream, got := range p.got {
				if !bytes.Equal(got, text) {
					t.Errorf("stream %d has brought %d bytes, which are not those that were sent", stream, len(got))
				}
			}
		})
	}
}

func TestOtherAnswersLackTheWindowThatABypassHasUsed(t *testing.T) {
	const length = 40 << 10
	p := newStrictPeer(t, 1<<20, func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(make([]byte, length)) })
	for p.open(1, "/stream"); !p.ended[1]; {
		p.read()
	}
	p.open(3, "/other")
	_ = p.socket.SetDeadline(time.Now().Add(300 * time.Millisecond))
	for frame, err := p.ReadFrame(); err == nil; frame, err = p.ReadFrame() {
		p.take(frame)
	}
	_ = p.socket.SetDeadline(time.Now().Add(patience / 2))
	p.give(0, math.MaxInt32-p.mayGet[0]-longestFrame) // which would be too much if net/http were told of it all
	for !p.ended[3] {
		p.read()
	}
	if len(p.got[1]) != length || len(p.got[3]) != length {
		t.Errorf("%d and %d bytes have come", len(p.got[1]), len(p.got[3]))
	}
}

func TestABypassEndsWithItsStream(t *testing.T) {
	for name, end := range map[string]func(*strictPeer){
		"reset":  func(p *strictPeer) { p.must(p.WriteRSTStream(1, http2.ErrCodeCancel)) },
		"closed": func(p *strictPeer) { p.socket.Close() },
		"window passed": func(p *strictPeer) {
			for range 16 {
				_ = p.WriteData(1, false, make([]byte, longestFrame))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			failures := make(chan error, 2)
			p := newStrictPeer(t, 1, func(w http.ResponseWriter, r *http.Request) {
				_, err := w.Write(make([]byte, smallWrite))
				failures <- err
				ChargeOf(r.Context()).Bypass().Lend(func() {})
				_, err = io.ReadAll(r.Body)
				failures <- err
			})
			for p.open(1, "/stream"); len(p.got[1]) == 0; {
				p.read()
			}
			end(p)
			for _, call := range []string{"Write", "Read"} {
				select {
				case err := <-failures:
					if err == nil {
						t.Errorf("%s has succeeded", call)
					}
				case <-time.After(patience / 2):
					t.Fatalf("%s does not return", call)
				}
			}
		})
	}
}

func TestARequestThatIsNeverReadLeavesNoBypassAndKeepsNoWindow(t *testing.T) {
	conns := make(chan *webConn, 1)
	p := newStrictPeer(t, firstWindow, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/last" {
			conns <- r.Context().Value(connKey{}).(*webConn)
		}
	})
	for i, more := range [][]hpack.HeaderField{nil, {{Name: "Malformed", Value: "name"}}, {{Name: "connection", Value: "close"}}, {{Name: bypassHeader, Value: "1"}}} {
		stream := uint32(1 + 2*i)
		p.open(stream, "/stream", more...)
		for n := 0; n < 3 && i != 1; n++ { // after a malformed request, net/http would close the connection for a body
			p.must(p.WriteData(stream, false, make([]byte, longestFrame)))
		}
		for !p.ended[stream] {
			p.read()
		}
	}
	p.open(99, "/last")
	c := <-conns
	c.detour.mu.Lock()
	defer c.detour.mu.Unlock()
	if len(c.detour.open) > 0 || c.bodiesKept() >= receiveWindow {
		t.Errorf("%d are left, and %d bytes count as kept", len(c.detour.open), c.bodiesKept())
	}
}

func TestTryWriteDoesNotWaitForAPeerThatDoesNotRead(t *testing.T) {
	written := make(chan int, 1)
	p := newStrictPeer(t, 1<<30, func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write([]byte{0})
		w.(http.Flusher).Flush()
		_, _ = r.Body.Read(make([]byte, 1))
		bytes := 1
		for part := make([]byte, 1000); bytes < 1<<28 && ChargeOf(r.Context()).Bypass().TryWrite(nil, part); {
			bytes += len(part)
		}
		written <- bytes
	})
	p.give(0, 1<<30)
	for p.open(1, "/stream"); len(p.got[1]) == 0; {
		p.read()
	}
	time.Sleep(50 * time.Millisecond) // for net/http's own writes to end
	p.must(p.WriteData(1, false, []byte{0}))
	select {
	case bytes := <-written:
		for !p.ended[1] {
			p.read()
		}
		if bytes >= 1<<28 || len(p.got[1]) != bytes {
			t.Errorf("%d bytes were taken, and %d have come", bytes, len(p.got[1]))
		}
	case <-time.After(patience / 4):
		t.Fatal("it blocks")
	}
}

func TestEveryPingIsAcknowledgedThoughTheStreamIsSilent(t *testing.T) {
	p := newStrictPeer(t, firstWindow, echo)
	p.open(1, "/stream")
	for _, pings := range []int{1, 3} {
		for p.acks = 0; p.acks < pings; p.acks++ {
			p.must(p.WritePing(false, [8]byte{byte(p.acks)}))
		}
		for p.acks = 0; p.acks < pings; {
			p.read()
		}
	}
}

// The detour runs on net/http's reader, where a panic would end the node. Each peer's cleanup checks that nothing stays charged.
func TestRandomFramesLeaveNothingBehind(t *testing.T) {
	suite.Long(t) // net/http keeps a connection for a second after an error
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newStrictPeer(t, firstWindow, func(w http.ResponseWriter, r *http.Request) {
				if charge := ChargeOf(r.Context()); charge.Bypass() != nil {
					echo(w, r)
				} else {
					beginSurge(charge)
				}
			})
			for p.open(1, "/surge"); !p.ended[1]; {
				p.read()
			}
			dice, latest := rand.New(rand.NewPCG(seed, 0)), uint32(1)
			for range 40 {
				stream, payload := []uint32{0, latest, latest, 1 + 2*dice.Uint32N(latest/2+1)}[dice.IntN(4)], make([]byte, []int{0, 1, 4, 6, 8, 3000}[dice.IntN(6)])
				for i := range payload {
					payload[i] = byte(dice.IntN(5))
				}
				switch n := dice.IntN(20); {
				case n < 6:
					latest += 2
					p.block.Reset()
					for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", []string{"/stream", "/begin"}[n%2]}, {"content-type", "application/grpc"}} {
						p.must(p.fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
					}
					_ = p.WriteHeaders(http2.HeadersFrameParam{StreamID: latest, BlockFragment: p.block.Bytes(), EndHeaders: true})
				case n < 17:
					_ = p.WriteRawFrame(http2.FrameData, []http2.Flags{0, 0, endStreamFlag, paddedFlag}[dice.IntN(4)], max(stream, 1), payload)
				default:
					_ = p.WriteRawFrame(http2.FrameType(dice.IntN(11)), http2.Flags(dice.IntN(256)), stream, payload)
				}
			}
			_ = p.socket.SetDeadline(time.Now().Add(5 * time.Millisecond))
			_, _ = io.Copy(io.Discard, p.socket)
		})
	}
}
