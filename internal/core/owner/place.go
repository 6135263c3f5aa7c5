package owner

import (
	"rowlock/internal/core/deadlock"
	"rowlock/internal/core/keyspace"
	"rowlock/internal/core/locktable"
	"rowlock/internal/net/wire"
)

// An obstacle can let go of some locks and keep others. If all who had yielded to it then came back, a settlement that unlocks
// after each batch would use up their yields. If none did, they would wait all night for a key that is free.
// So a call that is stuck is told its place, the very lock that is in its way. Its client names that place when it watches
// the obstacle, and is told as soon as the obstacle does not hold it, which may be at once.

// places are those that clients have named at one record.
type places struct {
	task
	list  []namedPlace
	set   map[namedPlace]bool
	left  int  // those at the front of list that the present review has yet to come to
	again bool // another review must follow it
}

type namedPlace struct {
	client  *client
	encoded string // a wire.Place
}

func (p namedPlace) bytes() int64 { return 128 + int64(len(p.encoded)) }

// mostPlaceBytes is one client's share at one owner: room for some 50,000 different keys. All who wait for one range have one place.
const mostPlaceBytes = 8 << 20

// placeOf names the lock of holder for which a call of rec waits.
func placeOf(rec *record, call uint64, holder *record) []byte {
	place := wire.Place{LetGo: holder.timesLetGo}
	if p, found := rec.locks.PlaceOf(call, holder.locks); found {
		keys := []keyspace.Key{p.Keys.Lo, p.Keys.Hi}
		if !p.IsRange {
			keys = keys[:1]
		}
		place = wire.Place{Table: uint64(p.Table), Mode: uint32(p.Mode), Keys: keyspace.Pack(nil, keys)}
	}
	encoded, _ := place.MarshalVT()
	return encoded
}

// holdsPlace takes a place that makes no sense for one that is free.
func (rec *record) holdsPlace(encoded string) bool {
	var place wire.Place
	if len(encoded) > 3*keyspace.MaxKeyLen || place.UnmarshalVT([]byte(encoded)) != nil {
		return false
	}
	if place.Mode == 0 {
		return place.LetGo == rec.timesLetGo
	}
	keys, err := keyspace.Unpack(nil, place.Keys)
	mode := keyspace.Mode(place.Mode)
	if err != nil || len(keys) == 0 || !mode.Valid() {
		return false
	}
	span := keyspace.Range{Lo: keys[0], Hi: keys[len(keys)-1]}
	return rec.locks.HoldsPlace(locktable.Place{Table: keyspace.Table(place.Table), Mode: mode, Keys: span, IsRange: len(keys) > 1})
}

// watchPlace must follow the client's WATCH. If that was not kept, or the place cannot be, they come back too soon and wait in the queue.
func (o *Owner) watchPlace(l *Link, rec *record, encoded []byte) {
	p := namedPlace{l.client, string(encoded)}
	switch {
	case watchOf(rec, l) == nil || !rec.holdsPlace(p.encoded):
		o.tellFreed(rec, p)
	case rec.places != nil && rec.places.set[p]:
	case l.client.placeBytes+p.bytes() > mostPlaceBytes || !o.reserve(p.bytes()):
		o.tellFreed(rec, p)
	default:
		if rec.places == nil {
			ps := &places{set: map[namedPlace]bool{}}
			ps.slice = func() bool { return rec.places == ps && rec.shard.serving && o.reviewSlice(rec) }
			rec.places = ps
		}
		l.client.placeBytes += p.bytes()
		rec.places.list, rec.places.set[p] = append(rec.places.list, p), true
	}
}

// reviewPlaces follows when rec may have let go of something. It sends nothing itself.
func (o *Owner) reviewPlaces(rec *record) {
	if ps := rec.places; ps != nil && len(ps.list) > 0 {
		ps.again = true
		o.enqueue(&ps.task)
	}
}

// reviewSlice goes backwards, because a removal moves the last place into the gap. A client that has lost its link will name its places again.
func (o *Owner) reviewSlice(rec *record) (more bool) {
	ps := rec.places
	if ps.left == 0 {
		ps.left, ps.again = len(ps.list), false
	}
	for effort := o.config.Slice; effort > 0 && ps.left > 0; effort -= recordEffort {
		ps.left--
		if p := ps.list[ps.left]; p.client.link == nil || !rec.holdsPlace(p.encoded) {
			last := len(ps.list) - 1
			ps.list[ps.left], ps.list[last] = ps.list[last], namedPlace{}
			ps.list = ps.list[:last]
			delete(ps.set, p)
			o.freePlace(p)
			o.tellFreed(rec, p)
			effort -= messageEffort
		}
	}
	return ps.left > 0 || ps.again
}

// forgetPlaces is for a record that goes. Its watches tell the clients. It takes a few nanoseconds for each place.
func (o *Owner) forgetPlaces(rec *record) {
	if rec.places == nil {
		return
	}
	var bytes int64
	for _, p := range rec.places.list {
		p.client.placeBytes, bytes = p.client.placeBytes-p.bytes(), bytes+p.bytes()
	}
	o.config.Memory.Free(bytes)
}

func (o *Owner) freePlace(p namedPlace) {
	p.client.placeBytes -= p.bytes()
	o.config.Memory.Free(p.bytes())
}

// tellFreed lets nobody come back yet. The client asks for their turn with a watch on no holder.
func (o *Owner) tellFreed(rec *record, p namedPlace) {
	reply := o.newReply(wire.Kind_GONE)
	reply.Obstacle = goneObstacle(rec.shard.number, rec.id())
	reply.Obstacle.Place, reply.Obstacle.ByPlace = []byte(p.encoded), true
	o.send(p.client.link, reply)
}

func goneObstacle(shard int, holder deadlock.TxnID) *wire.Obstacle {
	return &wire.Obstacle{Shard: uint32(shard), Wait: &wire.Wait{Holder: holder.Wire()}}
}
