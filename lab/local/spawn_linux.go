package local

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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

// signalChild waits for a SIGSTOP to take effect: until the kernel has run the one thread that it told, the others serve on.
// It gives up after a second, in case one is stuck in a write to disk.
func signalChild(p *os.Process, sig os.Signal) error {
	if err := p.Signal(sig); err != nil || sig != syscall.SIGSTOP {
		return err
	}
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(200 * time.Microsecond) {
		var stopped unix.Siginfo
		if err := unix.Waitid(unix.P_PID, p.Pid, &stopped, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || stopped.Signo != 0 {
			break
		}
	}
	return nil
}
