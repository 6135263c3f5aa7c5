//go:build !unix

package transport

// HasUnread cannot ask the kernel on this system, where only the client is built.
func (in Incoming) HasUnread() bool { return false }
