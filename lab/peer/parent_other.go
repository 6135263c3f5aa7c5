//go:build !linux

package peer

import "os/exec"

func dieWithParent(*exec.Cmd) {}
