package local

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"rowlock/internal/clock"
)

// DelayWrites makes each durable write to a node's folder take so much longer, until ctx ends. It returns how many it has delayed.
// It needs no root: it holds the kernel's lease on the file through which the node replaces its checkpoint, and a writer must wait for that.
// etcd's own files, which are not synced, are not held up.
func DelayWrites(ctx context.Context, dir string, by time.Duration) (delayed int) {
	for ctx.Err() == nil {
		if delayWrite(ctx, filepath.Join(dir, "node.json.new"), by) {
			delayed++
		}
		time.Sleep(time.Millisecond)
	}
	return delayed
}

func delayWrite(ctx context.Context, path string, by time.Duration) bool {
	f, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return false
	}
	defer f.Close()
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return false // a write is under way
	}
	for clock.Sleep(ctx, time.Millisecond) == nil {
		if held, _ := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0); held == unix.F_UNLCK { // a writer waits
			clock.Sleep(ctx, by)
			return true
		}
		opened, _ := f.Stat()
		if named, err := os.Stat(path); err != nil || !os.SameFile(opened, named) {
			break // the write before has given the file its proper name
		}
	}
	return false
}
