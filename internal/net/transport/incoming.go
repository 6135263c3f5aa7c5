package transport

// NeverBlock has each later write keep what the kernel does not take at once. No write may be under way.
func (in Incoming) NeverBlock() {
	if !in.eager.Load() {
		in.neverBlock()
	}
}

// Unsent returns how many bytes have been kept so.
func (in Incoming) Unsent() int { return int(in.unsent.Load()) }

// AwaitSent blocks until there are none. If the deadline for writes passes first, the connection is closed.
func (in Incoming) AwaitSent() { in.awaitSent() }
