//go:build !linux

package transport

// Path knows nothing, except on Linux.
func (c *Conn) Path() (p Path, known bool) { return Path{}, false }
