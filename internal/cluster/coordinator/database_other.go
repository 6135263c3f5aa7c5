//go:build !linux

package coordinator

var systemMemoryFiles = pinnedFiles
