//go:build !linux

package check

// UseHugePages does nothing here.
func UseHugePages() {}
