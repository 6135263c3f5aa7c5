//go:build !linux

package proxy

import "net"

// Supported reports whether a Network can tell its hosts apart on this system.
const Supported = false

func dialler(*net.TCPConn, map[string]int) string { return "" }
