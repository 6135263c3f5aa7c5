package remote

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/net/http2/hpack"

	"rowlock/internal/client/remote/pb"
	"rowlock/internal/core/holder"
)

// An rpc is one call of Locks.Stream in gRPC, as the only stream of an HTTP/2 connection.
// Every library for that imports net/http, which would add 1.5 MB to each client. One goroutine may send while another receives.
type rpc struct {
	conn    net.Conn
	writing sync.Mutex

	// These belong to the receiver.
	in       *bufio.Reader
	headers  *hpack.Decoder
	response map[string]string // its headers and trailers
	body     bytes.Buffer      // what has come of the next messages
	consumed uint32            // since the node was last given more window

	mu             sync.Mutex
	changed        sync.Cond
	windows        [2]int // how much may be sent on the connection, and on the stream
	startingWindow int    // of the stream
	closed         bool
}

// The numbers of HTTP/2 (RFC 9113).
const (
	preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

	dataFrame, headersFrame, resetFrame, settingsFrame, pingFrame, windowFrame, continuationFrame = 0, 1, 3, 4, 6, 8, 9
	endsStream, acknowledges, endsHeaders, padded, hasPriority                                    = 0x1, 0x1, 0x4, 0x8, 0x20

	wholeConnection, onlyStream = 0, 1
	startingWindowSetting       = 4
	defaultWindow               = 65535
	maxFrame                    = 16 << 10
	defaultHeaderTable          = 4096
)

const (
	// receiveWindow is never the limit, since answers are read as they come.
	receiveWindow = 1 << 30
	// maxAnswers is twice the longest message that a node sends.
	maxAnswers = 8 << 20
	// messageHead is a flag and a length.
	messageHead = 5
)

// startRPC takes conn over. The names of the headers are in lower case.
func startRPC(conn net.Conn, addr string, headers map[string]string) (*rpc, error) {
	r := &rpc{conn: conn, in: bufio.NewReaderSize(conn, 2*maxFrame), response: map[string]string{},
		windows: [2]int{defaultWindow, defaultWindow}, startingWindow: defaultWindow}
	r.changed.L = &r.mu
	r.headers = hpack.NewDecoder(defaultHeaderTable, func(f hpack.HeaderField) { r.response[f.Name] = f.Value })

	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	add := func(name, value string) { _ = encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) } // a buffer takes all
	add(":method", "POST")
	add(":scheme", "http") // TLS ends beneath a node's HTTP server
	add(":authority", addr)
	add(":path", "/rowlock.v1.Locks/Stream")
	add("content-type", "application/grpc")
	add("te", "trailers")
	for name, value := range headers {
		add(name, value)
	}
	opening := appendFrame([]byte(preface), settingsFrame, 0, wholeConnection, binary.BigEndian.AppendUint32([]byte{0, startingWindowSetting}, receiveWindow))
	opening = appendWindow(opening, wholeConnection, receiveWindow)
	return r, r.write(appendFrame(opening, headersFrame, endsHeaders, onlyStream, block.Bytes()))
}

func appendFrame(to []byte, kind, flags byte, stream uint32, payload []byte) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(len(payload))<<8|uint32(kind))
	return append(binary.BigEndian.AppendUint32(append(to, flags), stream), payload...)
}

func appendWindow(to []byte, stream, more uint32) []byte {
	return appendFrame(to, windowFrame, 0, stream, binary.BigEndian.AppendUint32(nil, more))
}

func (r *rpc) write(frames []byte) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	_, err := r.conn.Write(frames)
	return err
}

// close ends a send and a receive that are under way.
func (r *rpc) close() {
	r.change(func() { r.closed = true })
	r.conn.Close()
}

func (r *rpc) change(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
	r.changed.Broadcast()
}

func (r *rpc) send(commands *pb.Commands) error {
	size := commands.SizeVT()
	message := make([]byte, messageHead+size)
	binary.BigEndian.PutUint32(message[1:], uint32(size))
	_, err := commands.MarshalToSizedBufferVT(message[messageHead:])
	for err == nil && len(message) > 0 {
		n := r.takeWindow(min(len(message), maxFrame))
		if n == 0 {
			return net.ErrClosed
		}
		err, message = r.write(appendFrame(nil, dataFrame, 0, onlyStream, message[:n])), message[n:]
	}
	return err
}

// takeWindow waits until some of the bytes may be sent, and returns how many. That is 0 once r is closed.
func (r *rpc) takeWindow(bytes int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; !r.closed; r.changed.Wait() {
		if n := min(bytes, r.windows[wholeConnection], r.windows[onlyStream]); n > 0 {
			r.windows[wholeConnection] -= n
			r.windows[onlyStream] -= n
			return n
		}
	}
	return 0
}

// receive returns the next message. Its error is ErrAborted only if the node has said that the stream is gone.
func (r *rpc) receive() (*pb.Answers, error) {
	for {
		if come := r.body.Bytes(); len(come) >= messageHead && r.response[":status"] == "200" {
			if size := int(binary.BigEndian.Uint32(come[1:])); size <= len(come)-messageHead {
				answers := new(pb.Answers)
				return answers, answers.UnmarshalVT(r.body.Next(messageHead + size)[messageHead:])
			}
		}
		if r.body.Len() > maxAnswers {
			return nil, errors.New("the node's answer is too long")
		} else if err := r.readFrame(); err != nil {
			return nil, err
		}
	}
}

var errMalformedFrame = errors.New("the node has sent a malformed frame")

func (r *rpc) readFrame() error {
	var head [9]byte
	if _, err := io.ReadFull(r.in, head[:]); err != nil {
		return err
	}
	length, kind, flags, stream := int(binary.BigEndian.Uint32(head[:])>>8), head[3], head[4], binary.BigEndian.Uint32(head[5:])
	if length > maxFrame || stream > onlyStream {
		return errMalformedFrame
	}
	payload, err := r.in.Peek(length)
	if err != nil {
		return err
	}
	defer r.in.Discard(length)
	switch kind {
	case dataFrame, headersFrame, continuationFrame:
		return r.takeResponse(kind, flags, payload)
	case settingsFrame:
		return r.takeSettings(flags, payload)
	case pingFrame: // by which the node learns that it has read all our renewals
		return r.write(appendFrame(nil, pingFrame, acknowledges, wholeConnection, payload))
	case windowFrame:
		if length != 4 {
			return errMalformedFrame
		}
		r.change(func() { r.windows[stream] += int(binary.BigEndian.Uint32(payload) & math.MaxInt32) })
	case resetFrame:
		return errors.New("the node has reset the stream")
	}
	return nil
}

func (r *rpc) takeSettings(flags byte, settings []byte) error {
	if flags&acknowledges != 0 {
		return nil
	}
	for ; len(settings) >= 6; settings = settings[6:] {
		if window := int(binary.BigEndian.Uint32(settings[2:])); binary.BigEndian.Uint16(settings) == startingWindowSetting {
			r.change(func() {
				r.windows[onlyStream], r.startingWindow = r.windows[onlyStream]+window-r.startingWindow, window
			})
		}
	}
	return r.write(appendFrame(nil, settingsFrame, acknowledges, wholeConnection, nil))
}

func (r *rpc) takeResponse(kind, flags byte, payload []byte) (err error) {
	if flags&(padded|hasPriority) != 0 { // no node sends those
		return errMalformedFrame
	} else if kind != dataFrame {
		if _, err = r.headers.Write(payload); err == nil && flags&endsHeaders != 0 {
			err = r.headers.Close()
		}
	} else if r.body.Write(payload); r.consumed+uint32(len(payload)) < receiveWindow/2 {
		r.consumed += uint32(len(payload))
	} else {
		more := r.consumed + uint32(len(payload))
		err, r.consumed = r.write(appendWindow(appendWindow(nil, wholeConnection, more), onlyStream, more)), 0
	}
	if err == nil && flags&endsStream != 0 {
		return r.status()
	}
	return err
}

// status says why the node has ended the RPC.
func (r *rpc) status() error {
	switch status := r.response[":status"]; status {
	case "200":
		code, _ := strconv.ParseUint(r.response["grpc-status"], 10, 32)
		message, _ := url.PathUnescape(r.response["grpc-message"])
		return errorOf(&pb.Failure{Code: uint32(code), Message: cmp.Or(message, "the node has ended the stream")})
	case "403", "409": // another role, or another cluster
		return fmt.Errorf("%w: %s", holder.ErrInvalid, bytes.TrimSpace(r.body.Bytes()))
	default:
		return fmt.Errorf("the node says %s: %s", status, bytes.TrimSpace(r.body.Bytes()))
	}
}
