//go:build !unix

package transport

func tryWrite(uintptr, []byte) int { return 0 }
