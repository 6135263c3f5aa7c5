//go:build !linux

package local

import (
	"os"
	"os/exec"
)

// RunChild runs cmd to its end, and calls started once it has begun or failed to.
// Only Linux can make a child die with a parent that is killed.
func RunChild(cmd *exec.Cmd, started func(error)) {
	err := cmd.Start()
	started(err)
	if err == nil {
		cmd.Wait()
	}
}

func signalChild(p *os.Process, sig os.Signal) error { return p.Signal(sig) }
