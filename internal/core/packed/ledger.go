package packed

import (
	"cmp"
	"slices"
	"unsafe"
)

// A ledger has a count for each call. Calls of one key take a bit each.
type ledger struct {
	pages []page // ascending
	total int
	bytes int
}

// A page has the counts of pageCalls calls in a row. All have one width, which doubles when a count needs that.
type page struct {
	number uint64
	sum    int
	words  []uint64 // nil while the sum is 0
}

const pageCalls, pageBytes = 512, 2 * int(unsafe.Sizeof(page{})) // with the room for the list to grow

func (p *page) width() int { return len(p.words) * 64 / pageCalls }

func (p *page) at(i int) int {
	if p.words == nil {
		return 0
	}
	bit := i * p.width()
	return int(p.words[bit/64] >> (bit % 64) & (1<<p.width() - 1))
}

func (p *page) add(i, n int) {
	for (p.at(i)+n)>>p.width() > 0 {
		wider := page{number: p.number, words: make([]uint64, max(2*len(p.words), pageCalls/64))}
		for j := 0; wider.sum < p.sum; j++ {
			wider.add(j, p.at(j))
		}
		*p = wider
	}
	if bit := i * p.width(); n != 0 {
		p.words[bit/64] += uint64(n) << (bit % 64)
		p.sum += n
	}
}

// search returns where the page of a call is, or belongs. Mostly no page before it is missing.
func (l *ledger) search(call uint64) (int, bool) {
	number := call / pageCalls
	if len(l.pages) > 0 {
		if guess := number - l.pages[0].number; guess < uint64(len(l.pages)) && l.pages[guess].number == number {
			return int(guess), true
		}
	}
	return slices.BinarySearchFunc(l.pages, number, func(p page, number uint64) int { return cmp.Compare(p.number, number) })
}

// add changes the count of a call, which must not become negative.
func (l *ledger) add(call uint64, n int) {
	at, found := l.search(call)
	if !found {
		l.pages, l.bytes = slices.Insert(l.pages, at, page{number: call / pageCalls}), l.bytes+pageBytes
	}
	p := &l.pages[at]
	had := len(p.words)
	if p.add(int(call%pageCalls), n); p.sum == 0 {
		p.words = nil
	}
	l.total, l.bytes = l.total+n, l.bytes+8*(len(p.words)-had)
}

// rollback forgets the calls after last.
func (l *ledger) rollback(last uint64) {
	keep, found := l.search(last)
	if found {
		for i := last%pageCalls + 1; i < pageCalls; i++ {
			if n := l.pages[keep].at(int(i)); n > 0 {
				l.add(last-last%pageCalls+i, -n)
			}
		}
		keep++
	}
	for _, p := range l.pages[keep:] {
		l.total, l.bytes = l.total-p.sum, l.bytes-pageBytes-8*len(p.words)
	}
	l.pages = slices.Delete(l.pages, keep, len(l.pages))
}
