package cores

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Pin moves every thread of a process to s. Its later threads and children inherit that.
// An empty set changes nothing.
func (s Set) Pin(pid int) error {
	if len(s) == 0 {
		return nil
	}
	var mask unix.CPUSet
	for _, core := range s {
		mask.Set(core)
	}
	for range 2 { // again, for a thread born during the first pass
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(tid, &mask); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin to cores %v: %w", s, err)
			}
		}
	}
	return nil
}

// Allowed returns the cores that this process may use.
func Allowed() (s Set) {
	var mask unix.CPUSet
	_ = unix.SchedGetaffinity(0, &mask) // an empty set pins nothing
	for core := range 1024 {
		if mask.IsSet(core) {
			s = append(s, core)
		}
	}
	return s
}
