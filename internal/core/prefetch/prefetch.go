// Package prefetch asks the processor for memory that is about to be written. It changes nothing but the time.
//
// A call is filled in on one core, started on another and answered on a third. Each would miss its cache lines one after another.
package prefetch

import "unsafe"

// All begins to load all of *p, which may be nil.
func All[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice begins to load the first elements of s. The processor finds the rest by itself.
func Slice[T any](s []T) {
	lines(unsafe.Pointer(unsafe.SliceData(s)), min(uintptr(len(s))*unsafe.Sizeof(s[0]), 256))
}
