package packed

// A ledger has a count for each call. Calls of one key take a bit each.
type ledger struct {
	pages   map[uint64]*page // by call / pageCalls; none has a sum of 0
	highest uint64           // no page has a higher number
	total   int
	bytes   int
}

// A page has the counts of pageCalls calls in a row. All have one width, which doubles when a count needs that.
type page struct {
	sum   int
	words []uint64
}

const pageCalls, pageBytes = 512, 64 // with its place in the map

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
		wider := page{words: make([]uint64, max(2*len(p.words), pageCalls/64))}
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

// add changes the count of a call, which must not become negative.
func (l *ledger) add(call uint64, n int) {
	number := call / pageCalls
	p := l.pages[number]
	if p == nil {
		if l.pages == nil {
			l.pages = map[uint64]*page{}
		}
		p = new(page)
		l.pages[number], l.highest, l.bytes = p, max(l.highest, number), l.bytes+pageBytes
	}
	had := len(p.words)
	p.add(int(call%pageCalls), n)
	if l.total, l.bytes = l.total+n, l.bytes+8*(len(p.words)-had); p.sum == 0 {
		l.drop(number)
	}
}

func (l *ledger) drop(number uint64) {
	if p := l.pages[number]; p != nil {
		l.total, l.bytes = l.total-p.sum, l.bytes-pageBytes-8*len(p.words)
		delete(l.pages, number)
	}
}

// rollback forgets the calls after last.
func (l *ledger) rollback(last uint64) {
	keep := last / pageCalls
	for p, i := l.pages[keep], last%pageCalls+1; p != nil && i < pageCalls; i++ {
		if n := p.at(int(i)); n > 0 {
			l.add(keep*pageCalls+i, -n)
		}
	}
	if l.highest > keep+uint64(len(l.pages)) { // it is quicker to go through all
		for number := range l.pages {
			if number > keep {
				l.drop(number)
			}
		}
		l.highest = keep
	}
	for ; l.highest > keep; l.highest-- {
		l.drop(l.highest)
	}
}
