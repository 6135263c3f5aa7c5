package wire

// EndedCalls is some calls of a transaction that wait no more: all below a floor, and any of the EndedWindow from there on.
// It goes by the low 48 bits of their numbers, which tell apart all calls of one generation.
type EndedCalls uint64

// EndedWindow is how many concurrent calls are told apart.
const EndedWindow = 16

// EndedBelow returns those below floor.
func EndedBelow(floor uint64) EndedCalls { return EndedCalls(floor << EndedWindow) }

func (e EndedCalls) floor() uint64 { return uint64(e) >> EndedWindow }

func lowBits(call uint64) uint64 { return EndedBelow(call).floor() }

func (e EndedCalls) bit(call uint64) EndedCalls {
	return 1 << (lowBits(call) - e.floor()) & (1<<EndedWindow - 1)
}

// With adds a call, if that lies in the window.
func (e EndedCalls) With(call uint64) EndedCalls { return e | e.bit(call) }

// Has is false for a call that is open, and may be for one that has ended.
func (e EndedCalls) Has(call uint64) bool { return lowBits(call) < e.floor() || e&e.bit(call) != 0 }
