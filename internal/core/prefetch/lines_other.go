//go:build !amd64

package prefetch

// lines does nothing where its gain has not been measured.
func lines(from, bytes uintptr) {}
