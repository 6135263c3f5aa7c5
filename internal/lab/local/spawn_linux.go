package local

import (
	"os/exec"
	"runtime"
	"syscall"
)

// RunChild runs cmd to its end, and calls started once it has begun or failed to.
// The kernel kills the child when the thread that started it ends, so that thread stays with it.
func RunChild(cmd *exec.Cmd, started func(error)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	err := cmd.Start()
	started(err)
	if err == nil {
		cmd.Wait()
	}
}
