package history

import (
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A file is a preamble, then records, each after its length. The first record is the Header, as JSON.
//
// It is written through a shared mapping, so a record is with the kernel before the call that it describes is made,
// at the cost of no system call. SIGKILL then loses nothing, which the checks that ask "could anyone have been in the
// way?" depend on. A power loss can lose the tail; such a file is never sealed, and is judged accordingly.
const (
	Suffix = ".history"

	magic        = "rowlock4"
	endAt        = 8  // where the preamble says how much of the file is whole records
	sealAt       = 16 // where it says, with a byte of 1, that no more will come and none was lost
	preambleSize = 24
	windowSize   = 1 << 20
)

// An appender adds bytes to a file through a window that moves along it.
type appender struct {
	file     *os.File
	preamble []byte
	window   []byte
	end      int64
}

func newAppender(path string) (*appender, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	a := &appender{file: file}
	if err = a.append([]byte(magic), make([]byte, preambleSize-len(magic))); err == nil {
		a.preamble, err = a.mapAt(0, preambleSize)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return a, nil
}

func (a *appender) mapAt(at int64, size int) ([]byte, error) {
	return unix.Mmap(int(a.file.Fd()), at, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// record adds a record, and only then lets readers see it.
func (a *appender) record(b []byte) error {
	var size [binary.MaxVarintLen64]byte
	if err := a.append(binary.AppendUvarint(size[:0], uint64(len(b))), b); err != nil {
		return err
	}
	atomic.StoreInt64((*int64)(unsafe.Pointer(&a.preamble[endAt])), a.end)
	return nil
}

func (a *appender) append(parts ...[]byte) error {
	for _, b := range parts {
		for len(b) > 0 {
			if a.end%windowSize == 0 {
				if err := a.slide(); err != nil {
					return err
				}
			}
			n := copy(a.window[a.end%windowSize:], b)
			b, a.end = b[n:], a.end+int64(n)
		}
	}
	return nil
}

var blank [windowSize]byte

// slide writes the next window before mapping it, so that a full disk is an error and not a SIGBUS.
func (a *appender) slide() (err error) {
	if a.window != nil {
		err, a.window = unix.Munmap(a.window), nil
	}
	if err == nil {
		_, err = a.file.WriteAt(blank[:], a.end)
	}
	if err == nil {
		a.window, err = a.mapAt(a.end, windowSize)
	}
	return err
}

func (a *appender) close(whole bool) error {
	if whole {
		a.preamble[sealAt] = 1
	}
	return errors.Join(unix.Munmap(a.window), unix.Munmap(a.preamble), a.file.Truncate(a.end), a.file.Close())
}

// Seal marks the file of a killed process as whole. Call it once the process is gone, if its machine stayed up.
func Seal(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{1}, sealAt)
	return errors.Join(err, file.Close())
}
