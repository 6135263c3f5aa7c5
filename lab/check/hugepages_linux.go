package check

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// UseHugePages is for a process that does nothing but check, whose time goes on reads all over a large heap.
// Go cannot be told to ask for huge pages, but it uses freed addresses again, and the kernel keeps the advice on them.
// No memory is taken until it is touched.
func UseHugePages() {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return
	}
	const chunk = 128 << 20 // Go clears all of an allocation if it has used any part before
	chunks := make([][]byte, min(16<<30, uint64(machine.Totalram)*uint64(machine.Unit)/4)/chunk)
	for i := range chunks {
		chunks[i] = make([]byte, chunk)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE) // it works as well without
	}
	clear(chunks)
	runtime.GC()
}
