package holder

import (
	"container/list"

	"rowlock/internal/core/deadlock"
	"rowlock/internal/net/wire"
)

// A placeLine is those of a watch that have yielded to one and the same lock of its holder. The owner says when the holder has let go of it.
type placeLine struct {
	watch   *watch
	name    string    // the owner's; empty if it gave none
	line    list.List // of *Txn, oldest first
	unnamed bool      // it is in shard.unnamed
}

// placesPerTick keeps the places of thousands, which all go again after a break, from standing in front of a renewal.
// They spend no credit, and only an obstacle that lets go of a part of its locks makes them matter.
const placesPerTick = 64

func (t *Txn) joinPlace(name string) {
	w := t.watching.watch
	p := w.places[name]
	if p == nil {
		if w.places == nil {
			w.places = map[string]*placeLine{}
		}
		p = &placeLine{watch: w, name: name}
		w.places[name] = p
		p.nameSoon()
	}
	t.watching.place, t.watching.atPlace = p, p.line.PushBack(t)
}

func (t *Txn) leavePlace() {
	if p := t.watching.place; p != nil {
		p.line.Remove(t.watching.atPlace)
		if p.line.Len() == 0 {
			delete(p.watch.places, p.name)
		}
	}
}

func (p *placeLine) nameSoon() {
	if s := p.watch.shard; !p.unnamed {
		p.unnamed, s.unnamed = true, append(s.unnamed, p)
	}
}

// nameAgain is for a shard that has been announced anew. It goes by the line, to keep the order of a map from deciding anything.
func (w *watch) nameAgain() {
	for e := w.line.Front(); e != nil; e = e.Next() {
		if p := e.Value.(*Txn).watching.place; p != nil {
			p.nameSoon()
		}
	}
}

// namePlaces tells the owner one tick's share of the places that it has yet to hear of.
func (h *Holder) namePlaces(s *shard) {
	for sent := 0; sent < placesPerTick && len(s.unnamed) > 0; {
		p := s.unnamed[0]
		p.unnamed, s.unnamed[0], s.unnamed = false, nil, s.unnamed[1:]
		if p.line.Len() > 0 {
			out := h.newWatchRequest(wire.Op_WATCHERS, p.watch)
			out.Obstacle.Place, out.Obstacle.ByPlace = []byte(p.name), true
			h.send(s.link, out)
			sent++
		}
	}
}

// freed handles an owner's word that the holder of w has let go of a place.
func (h *Holder) freed(w *watch, name string) {
	p := w.places[name]
	if p == nil {
		return
	}
	for p.line.Len() > 0 {
		t := p.line.Front().Value.(*Txn)
		t.leaveWatch()
		h.joinWatch(t, w.shard, deadlock.TxnID{})
	}
	h.tellWatchers(w)
}
