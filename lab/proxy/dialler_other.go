//go:build !linux

package proxy

import "net"

// Supported reports whether a Network can tell its hosts apart on this system.
const Supported = false

type diallers struct{}

func (*diallers) of(*net.TCPConn, map[string]int) string { return "" }
