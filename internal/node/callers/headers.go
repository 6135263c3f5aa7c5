package callers

import (
	"bytes"
	"net"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http2/hpack"
)

// Shortcuts name the requests of HTTP/2 that need not go wholly through net/http. The zero value names none.
type Shortcuts struct {
	Stream string // the path whose requests get a Bypass
	// Begin is the path whose requests wait for Charge.AwaitAdmission. In a surge, those in gRPC may instead be answered with Refusal, and no body.
	Begin   string
	Refusal http.Header
}

const (
	bypassHeader = "rowlock-bypass"
	tableBytes   = 4 << 10 // HTTP/2's default for the compression of headers, which net/http leaves
	// longestField bounds the decoder's memory, far above any header that a library adds.
	longestField = 4 << 10
	detourCost   = 2*tableBytes + 2*longestField
)

// headerBlocks decodes each request's headers, as net/http will. It belongs to the connection's reader.
//
// Their compression has a table that each request may change. So once net/http has missed a request, it could not decode
// the later ones, and those are encoded anew for it.
type headerBlocks struct {
	decoder *hpack.Decoder // nil once it has failed; all further requests then go through net/http as they are
	encoder *hpack.Encoder // nil until net/http has missed a request
	encoded bytes.Buffer
	passed  uint32 // the latest stream that net/http has been told of

	request struct {
		path    string
		isGRPC  bool
		expects bool                // only net/http can answer that
		fields  []hpack.HeaderField // only if there is an encoder
		bytes   int
	}
}

func (h *headerBlocks) start() {
	h.decoder = hpack.NewDecoder(tableBytes, h.note)
	h.decoder.SetMaxStringLength(longestField)
}

func (h *headerBlocks) note(f hpack.HeaderField) {
	r := &h.request
	switch f.Name {
	case ":path":
		r.path = f.Value
	case "content-type":
		r.isGRPC = f.Value == "application/grpc" || strings.HasPrefix(f.Value, "application/grpc+")
	case "expect":
		r.expects = true
	}
	if r.bytes += int(f.Size()); h.encoder != nil && r.bytes <= longestFrame {
		r.fields = append(r.fields, f)
	}
}

// decode reports whether the frame has all of a request's headers, and they are of a usual length.
func (h *headerBlocks) decode(kind, flags byte, block []byte) (isUsual bool) {
	if h.decoder == nil {
		return false
	}
	r := &h.request
	clear(r.fields)
	r.path, r.isGRPC, r.expects, r.fields, r.bytes = "", false, false, r.fields[:0], 0
	_, err := h.decoder.Write(block)
	isLast := flags&endHeadersFlag != 0
	if err == nil && isLast {
		err = h.decoder.Close()
	}
	if err != nil {
		h.decoder = nil
	}
	return err == nil && kind == headersFrame && isLast && max(r.bytes, len(block)) <= longestFrame/2
}

// miss follows a request that net/http is not told of.
func (h *headerBlocks) miss() {
	if h.encoder == nil {
		h.encoder = hpack.NewEncoder(&h.encoded)
		h.encoder.SetMaxDynamicTableSize(tableBytes) // its first block says so, in case the peer had made the table smaller
	}
}

// routeHeaders is the detour's rule 1, for the frame in d.ahead.
func (d *detour) routeHeaders(kind, flags byte, stream uint32, block []byte) error {
	h, c := &d.headers, d.conn
	if kind == headersFrame {
		block = blockOf(flags, block)
	}
	isUsual, r := h.decode(kind, flags, block), &h.request
	mayCut := isUsual && r.path != "" && !r.expects && flags&endStreamFlag == 0
	if !isUsual && h.encoder != nil {
		return c.refuse()
	} else if mayCut && r.path == d.shortcuts.Begin && r.isGRPC && d.turnAway(stream) {
		h.miss()
		d.ahead.Reset()
		return nil
	}
	h.passed = max(h.passed, stream)
	bypasses := mayCut && r.path == d.shortcuts.Stream
	if !bypasses && h.encoder == nil {
		return nil
	}
	if h.encoded.Reset(); h.encoder == nil {
		h.encoded.Write(block)
	}
	for _, f := range r.fields {
		_ = h.encoder.WriteField(f) // a buffer never fails
	}
	if bypasses {
		d.openBypass(stream)
		h.encoded.Write(unindexed(hpack.HeaderField{Name: bypassHeader, Value: strconv.Itoa(int(stream))}))
	}
	d.ahead.Reset()
	d.ahead.Write(appendFrameHead(d.ahead.AvailableBuffer(), h.encoded.Len(), headersFrame, endHeadersFlag|flags&endStreamFlag, stream))
	d.ahead.Write(h.encoded.Bytes())
	return nil
}

// unindexed encodes fields so that they neither use nor change a connection's table.
func unindexed(fields ...hpack.HeaderField) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range fields {
		f.Sensitive = true
		_ = encoder.WriteField(f)
	}
	return block.Bytes()
}

func (d *detour) openBypass(stream uint32) {
	b := &Bypass{conn: d.conn, stream: stream}
	b.arrived.L = &d.mu
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == nil {
		d.open = map[uint32]*Bypass{}
	}
	if d.open[stream] = b; d.conn.err() != nil {
		d.end(b, net.ErrClosed)
	}
}

// blockOf returns a HEADERS frame's part of the header block.
func blockOf(flags byte, payload []byte) []byte {
	const priorityLen = 5
	from, to := 0, len(payload)
	if flags&paddedFlag != 0 && to > 0 {
		from, to = 1, to-int(payload[0])
	}
	if flags&priorityFlag != 0 {
		from += priorityLen
	}
	if from > to {
		return nil
	}
	return payload[from:to]
}

// claim returns the Bypass of a request, or nil. A caller that forges the header can confuse only its own requests.
func (d *detour) claim(w http.ResponseWriter, r *http.Request) *Bypass {
	said := r.Header.Values(bypassHeader)
	if len(said) == 0 || r.RequestURI != d.shortcuts.Stream {
		return nil
	}
	stream, _ := strconv.ParseUint(said[len(said)-1], 10, 31) // no stream has the number 0
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.open[uint32(stream)]
	if b == nil || b.ResponseWriter != nil {
		return nil
	}
	b.ResponseWriter = w
	return b
}
