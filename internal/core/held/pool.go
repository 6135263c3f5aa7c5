package held

// A pool keeps a few unused objects, so that short transactions allocate nothing. They are not charged, so it is small.
type pool[T any] []*T

const poolSize = 128

// get returns nil if the pool is empty.
func (p *pool[T]) get() *T {
	if len(*p) == 0 {
		return nil
	}
	return pop((*[]*T)(p))
}

func (p *pool[T]) put(v *T) (kept bool) {
	if len(*p) == poolSize {
		return false
	}
	*p = append(*p, v)
	return true
}

func pop[T any](list *[]T) (last T) {
	n := len(*list) - 1
	last, (*list)[n] = (*list)[n], last
	*list = (*list)[:n]
	return last
}

const mostKept = 64

// emptied keeps the space of a short list for its next use.
func emptied[T any](list []T) []T {
	if cap(list) > mostKept {
		return nil
	}
	clear(list)
	return list[:0]
}

// trimmed gives back the space of a list that has become much shorter.
func trimmed[T any](list []T) []T {
	if cap(list) <= 256 || len(list) > cap(list)/4 {
		return list
	}
	return append(make([]T, 0, 2*len(list)), list...)
}

// A directory numbers objects from 1, so that a structure without pointers can name them. It grows and shrinks a page at a time.
type directory[T any] struct {
	pages []*page[T] // nil if it is unused
	open  []uint32   // the pages that are not full
}

const pageSize = 256

type page[T any] struct {
	items [pageSize]*T
	free  []uint8
}

func (d *directory[T]) at(id uint32) *T { return d.pages[(id-1)/pageSize].items[(id-1)%pageSize] }

func (d *directory[T]) set(id uint32, v *T) { d.pages[(id-1)/pageSize].items[(id-1)%pageSize] = v }

func (d *directory[T]) add(v *T) (id uint32) {
	if len(d.open) == 0 {
		d.open, d.pages = append(d.open, uint32(len(d.pages))), append(d.pages, nil)
	}
	n := d.open[len(d.open)-1]
	if d.pages[n] == nil {
		d.pages[n] = &page[T]{free: make([]uint8, pageSize)}
		for i := range pageSize {
			d.pages[n].free[i] = uint8(i)
		}
	}
	p := d.pages[n]
	i := pop(&p.free)
	if p.items[i] = v; len(p.free) == 0 {
		pop(&d.open)
	}
	return n*pageSize + uint32(i) + 1
}

func (d *directory[T]) remove(id uint32) {
	n, i := (id-1)/pageSize, uint8(id-1)
	p := d.pages[n]
	p.items[i], p.free = nil, append(p.free, i)
	switch {
	case len(p.free) == 1:
		d.open = append(d.open, n)
	case len(p.free) == pageSize && d.open[len(d.open)-1] != n:
		d.pages[n] = nil
	}
}
