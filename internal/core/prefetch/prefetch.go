// Package prefetch asks the processor for memory that is about to be written. It changes nothing but the time.
//
// A call is filled in on one core, started on another and answered on a third. Each would miss its cache lines one after another.
package prefetch

import "unsafe"

// All begins to load all of *p, which may be nil.
func All[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Slice begins to load the first elements of s. The processor finds the rest by itself.
func Slice[T any](s []T) {
	lines(uintptr(unsafe.Pointer(unsafe.SliceData(s))), min(uintptr(len(s))*unsafe.Sizeof(s[0]), 256))
}

// A Stack is where a goroutine's frames were. If they have moved since, to load it is useless but harmless.
type Stack uintptr

// OwnStack returns that of its caller.
func OwnStack() Stack {
	var here byte
	return Stack(uintptr(unsafe.Pointer(&here)))
}

// Load begins to load the frames through which the goroutine will return, if it has gone to sleep just after OwnStack.
func (s Stack) Load() {
	const below, above = 512, 2048
	lines(uintptr(s)-below, below+above)
}
