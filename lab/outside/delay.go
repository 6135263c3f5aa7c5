//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// slowNetwork routes every packet between hosts through this process, which delays each pair's packets and keeps their order.
// It needs no netem in the kernel.
func (w *world) slowNetwork() {
	fd := must(syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC, 0))
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], "slow")
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		panic(errno)
	}
	for _, name := range []string{"all", "slow"} {
		must(0, os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/rp_filter", []byte("0"), 0))
	}
	script := []string{"link set slow txqueuelen 20000 up", "route add default dev slow table 100"}
	for _, hosts := range [][]*host{w.nodes, w.procs} {
		for _, h := range hosts {
			script = append(script, fmt.Sprintf("rule add iif to-%s table 100", h.name))
		}
	}
	shell(strings.Join(script, "\n")+"\n", "ip", "-b", "-")
	w.redrawDelays()
	type packet struct {
		due  int64
		data []byte
	}
	pairs := map[[2]byte]chan packet{}
	go func() {
		buffer := make([]byte, 65536)
		for {
			n, err := syscall.Read(fd, buffer)
			if err != nil || n < 20 || buffer[0]>>4 != 4 {
				continue
			}
			from, to := buffer[14], buffer[18]
			line := pairs[[2]byte{from, to}]
			if line == nil {
				line = make(chan packet, 20000)
				pairs[[2]byte{from, to}] = line
				go func() {
					for p := range line {
						sleep(p.due - now())
						syscall.Write(fd, p.data)
					}
				}()
			}
			select {
			case line <- packet{now() + delays[from][to].Load(), append([]byte(nil), buffer[:n]...)}:
			default:
			}
		}
	}()
}

var delays [256][256]atomic.Int64

// redrawDelays gives each direction of each pair its own delay, within the scenario's bounds.
func (w *world) redrawDelays() {
	for from := range delays {
		for to := range delays {
			delays[from][to].Store(w.between(w.sc.delay[0], w.sc.delay[1]))
		}
	}
}
