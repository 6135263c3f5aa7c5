package cores

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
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

// KeepAwake spins on each core of s whenever nothing else wants it, until stop is called.
// A virtual core that halts is given back to its host, and can take a millisecond to wake.
// The spinners are processes of their own, so that their time is counted against nobody.
func (s Set) KeepAwake() (stop func(), err error) {
	var spinners []*exec.Cmd
	stop = func() {
		for _, cmd := range spinners {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		}
	}
	for _, core := range slices.Compact(slices.Sorted(slices.Values(s))) {
		cmd := exec.Command("sh", "-c", "while :; do :; done")
		cmd.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
		if err = cmd.Start(); err == nil {
			spinners = append(spinners, cmd)
			err = errors.Join(unix.SchedSetAttr(cmd.Process.Pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0), Set{core}.Pin(cmd.Process.Pid))
		}
		if err != nil {
			stop()
			return nil, err
		}
	}
	return stop, nil
}
