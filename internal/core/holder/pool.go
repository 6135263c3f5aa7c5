package holder

// A pool keeps what a thousand short transactions need, so that they make no garbage: the caller's collector sets the tail of its waits.
type pool[T any] []*T

const mostPooled = 4096

func (p *pool[T]) get() *T {
	n := len(*p)
	if n == 0 {
		return new(T)
	}
	x := (*p)[n-1]
	(*p)[n-1], *p = nil, (*p)[:n-1]
	return x
}

func (p *pool[T]) put(x *T) {
	if len(*p) < mostPooled {
		*p = append(*p, x)
	}
}
