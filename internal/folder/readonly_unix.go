//go:build unix

package folder

import (
	"os"
	"path/filepath"
	"syscall"
)

// ClaimReadOnly is Claim for a folder that was in use before its disk turned read-only. If that cannot be done either, it returns refusal.
func ClaimReadOnly(dir string, refusal error) (release func(), err error) {
	f, err := os.Open(filepath.Join(dir, "lock"))
	if err != nil {
		return nil, refusal
	}
	// The first lock keeps Claim out, also once the disk can be written again. The second keeps this function out.
	if syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}) != nil ||
		syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		f.Close()
		return nil, refusal
	}
	return func() { f.Close() }, nil
}
