package coordinator

import (
	"os"

	"golang.org/x/sys/unix"
)

var systemMemoryFiles = memoryFileKind{create: func(string) (*os.File, error) {
	const name = "rowlock-etcd"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}}
