package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"rowlock/internal/clock"
	"rowlock/internal/core/keyspace"
)

// A record is its kind and outcome in one byte, the time since the record before it, and its kind's fields as varints.
// If the event has Details, they come first: a zero byte, their length and their JSON.

// joins is added to the mode of an Ask.
const joins = 16

var errMalformed = errors.New("malformed record")

// A codec holds what records are written relative to. The writer's and the reader's stay in step.
type codec struct {
	now     clock.Time
	offset  offset
	host    int32
	lease   time.Duration
	clients []TxnID // the last transaction named, for each client
}

func (c *codec) append(b []byte, now clock.Time, e *Event) []byte {
	if e.Details != nil {
		details, _ := json.Marshal(e.Details)
		b = append(appendInts(append(b, 0), int64(len(details))), details...)
	}
	b = append(b, byte(e.Kind)|byte(e.Outcome)<<4)
	b = binary.AppendUvarint(b, uint64(now-c.now))
	c.now = now
	if e.Kind < Stall {
		b = c.appendTxn(b, e.Txn)
	}
	switch e.Kind {
	case Ask:
		b = appendInts(b, int64(e.Call), int64(e.Table), int64(e.Mode)|bit(e.Joins)*joins)
		b = appendRanges(appendKeys(b, e.Keys), e.Ranges)
	case Answer:
		b = appendInts(b, int64(e.Call), e.Fence, int64(e.Entries), int64(e.Waited))
		b = appendRanges(b, e.Ranges)
		for i := range e.Ranges {
			b = appendInts(b, int64(e.RangeModes[i]))
		}
	case Unlock, Unlocked:
		b = appendKeys(appendInts(b, int64(e.Call), int64(e.Since), int64(e.Table)), e.Keys)
	case Checked, Verified, Starved:
		b = appendInts(b, int64(e.Ago))
	case Played:
		b = append(appendInts(b, int64(e.Ago), int64(len(e.Note))), e.Note...)
	case Stall, Unstall:
		b = append(appendInts(b, int64(len(e.Note))), e.Note...)
	case Tick:
		b = appendInts(b, int64(c.offset.at), int64(c.offset.least), int64(c.offset.most), c.offset.driftPPM)
	}
	if t := e.Terms; t != nil {
		b = appendInts(b, bit(t.MayYield), bit(t.Raised), bit(t.Retry), int64(t.Yields), bit(t.Yielded), bit(t.ToQueue),
			int64(t.Obstacle.Client), int64(t.Obstacle.Seq), int64(t.HeldUp.Client), int64(t.HeldUp.Seq))
	}
	if e.Kind >= Stall && e.Host != 0 {
		b = appendInts(b, int64(e.Host))
		if e.Lease != 0 {
			b = appendInts(b, int64(e.Lease))
		}
	}
	return b
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

func (c *codec) appendTxn(b []byte, id TxnID) []byte {
	i := slices.IndexFunc(c.clients, func(last TxnID) bool { return last.Client == id.Client })
	if i < 0 {
		i = len(c.clients)
		c.clients = append(c.clients, TxnID{Client: id.Client})
		b = appendInts(b, int64(i), int64(id.Client))
	} else {
		b = appendInts(b, int64(i))
	}
	b = appendInts(b, int64(id.Seq-c.clients[i].Seq))
	c.clients[i] = id
	return b
}

func appendInts(b []byte, ints ...int64) []byte {
	for _, n := range ints {
		b = binary.AppendVarint(b, n)
	}
	return b
}

// appendKeys writes a count and the steps between integer keys; other keys are packed, after their negated size.
func appendKeys(b []byte, keys []keyspace.Key) []byte {
	start, last := len(b), int64(0)
	b = appendInts(b, int64(len(keys)))
	for _, k := range keys {
		n, ok := k.Int()
		if !ok {
			packed := keyspace.Pack(nil, keys)
			return append(appendInts(b[:start], -int64(len(packed))), packed...)
		}
		b, last = binary.AppendVarint(b, n-last), n
	}
	return b
}

func appendRanges(b []byte, ranges []keyspace.Range) []byte {
	b = appendInts(b, int64(len(ranges)))
	for _, r := range ranges {
		b = appendKeys(b, []keyspace.Key{r.Lo, r.Hi})
	}
	return b
}

// A cursor reads fields. After the first bad one it reads zeros.
type cursor struct {
	b   []byte
	bad bool
}

func (r *cursor) int() int64 {
	n, size := binary.Varint(r.b)
	if size <= 0 {
		r.b, r.bad = nil, true
		return 0
	}
	r.b = r.b[size:]
	return n
}

func (r *cursor) mode() keyspace.Mode {
	m := keyspace.Mode(r.int())
	r.bad = r.bad || !m.Valid()
	return m
}

// count checks a number of things to come, each of which takes at least a byte.
func (r *cursor) count(n int64) int {
	if n < 0 || n > int64(len(r.b)) {
		r.b, r.bad = nil, true
		return 0
	}
	return int(n)
}

func (r *cursor) bytes(size int64) []byte {
	n := r.count(size)
	b := r.b[:n]
	r.b = r.b[n:]
	return b
}

func (r *cursor) keys() []keyspace.Key {
	n := r.int()
	if n == 0 {
		return nil
	}
	if n < 0 {
		keys, err := keyspace.Unpack(nil, r.bytes(-n))
		r.bad = r.bad || err != nil
		return keys
	}
	keys, last := make([]keyspace.Key, r.count(n)), int64(0)
	for i := range keys {
		last += r.int()
		keys[i] = keyspace.Int(last)
	}
	return keys
}

func (r *cursor) ranges() (ranges []keyspace.Range) {
	for range r.count(r.int()) {
		ends := r.keys()
		if len(ends) != 2 {
			r.bad = true
			return nil
		}
		ranges = append(ranges, keyspace.Range{Lo: ends[0], Hi: ends[1]})
	}
	return ranges
}

// decode reads one whole record into e. The event's time is left in c.now.
func (c *codec) decode(b []byte, e *Event) error {
	if len(b) > 0 && b[0] == 0 {
		r := cursor{b: b[1:]}
		if json.Unmarshal(r.bytes(r.int()), &e.Details) != nil {
			return errMalformed
		}
		b = r.b
	}
	if len(b) == 0 {
		return errMalformed
	}
	e.Kind, e.Outcome = Kind(b[0]&15), Outcome(b[0]>>4)
	step, size := binary.Uvarint(b[1:])
	if size <= 0 || e.Kind < Ask || e.Kind == End || e.Kind > NoEtcd {
		return errMalformed
	}
	c.now += clock.Time(step)
	r := cursor{b: b[1+size:]}
	if e.Kind < Stall {
		e.Txn = c.decodeTxn(&r)
	}
	switch e.Kind {
	case Ask:
		e.Call, e.Table, e.Mode = int(r.int()), keyspace.Table(r.int()), keyspace.Mode(r.int())
		e.Mode, e.Joins = e.Mode&^joins, e.Mode&joins != 0
		r.bad = r.bad || !e.Mode.Valid()
		e.Keys, e.Ranges = r.keys(), r.ranges()
	case Answer:
		e.Call, e.Fence, e.Entries, e.Waited = int(r.int()), r.int(), int(r.int()), time.Duration(r.int())
		e.Ranges, e.RangeModes = r.ranges(), nil
		for range e.Ranges {
			e.RangeModes = append(e.RangeModes, r.mode())
		}
	case Unlock, Unlocked:
		e.Call, e.Since, e.Table, e.Keys = int(r.int()), int(r.int()), keyspace.Table(r.int()), r.keys()
	case Checked, Verified, Starved:
		e.Ago = time.Duration(r.int())
	case Played:
		e.Ago, e.Note = time.Duration(r.int()), string(r.bytes(r.int()))
	case Stall, Unstall:
		e.Note = string(r.bytes(r.int()))
	case Tick:
		c.offset = offset{clock.Time(r.int()), time.Duration(r.int()), time.Duration(r.int()), r.int()}
	}
	e.Terms = nil
	if e.Kind <= Answer && len(r.b) > 0 {
		e.Terms = &Terms{r.int() != 0, r.int() != 0, r.int() != 0, int(r.int()), r.int() != 0, r.int() != 0,
			TxnID{uint64(r.int()), uint64(r.int())}, TxnID{uint64(r.int()), uint64(r.int())}}
	}
	e.Host = c.host
	if e.Kind >= Stall && len(r.b) > 0 {
		e.Host = int32(r.int())
		if e.Kind == Tick {
			c.host = e.Host
		}
		if len(r.b) > 0 {
			c.lease = time.Duration(r.int())
		}
	}
	if e.Kind == Tick {
		e.Lease = c.lease
	}
	if r.bad || len(r.b) > 0 || e.Kind == Answer && e.Outcome == Yield && e.Terms == nil {
		return errMalformed
	}
	return nil
}

func (c *codec) decodeTxn(r *cursor) TxnID {
	i := r.int()
	if i == int64(len(c.clients)) {
		c.clients = append(c.clients, TxnID{Client: uint64(r.int())})
	}
	if i < 0 || i >= int64(len(c.clients)) {
		r.bad = true
		return TxnID{}
	}
	c.clients[i].Seq += uint64(r.int())
	return c.clients[i]
}
