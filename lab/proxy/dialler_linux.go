package proxy

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Supported reports whether a Network can tell its hosts apart on this system.
const Supported = true

// diallers finds who has dialled a connection, by reading the hosts' open files. That costs far more than the connection,
// and a slow network is dialled all the more. So one reading serves every connection that was made before it.
type diallers struct {
	mu       sync.Mutex
	readings map[string]reading // by host
}

type reading struct {
	pid     int
	began   time.Time
	sockets map[string]bool
}

// of returns the host whose process has the other end of c open, or "" if it is none of them.
func (d *diallers) of(c *net.TCPConn, hosts map[string]int) string {
	number := inode(c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr))
	if number == 0 {
		return ""
	}
	socket, asked := fmt.Sprintf("socket:[%d]", number), time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for host, r := range d.readings {
		if r.sockets[socket] {
			return host
		}
	}
	if d.readings == nil {
		d.readings = map[string]reading{}
	}
	for host, pid := range hosts {
		if r := d.readings[host]; r.pid == pid && r.began.After(asked) {
			continue
		}
		d.readings[host] = readFiles(pid)
		if d.readings[host].sockets[socket] {
			return host
		}
	}
	return ""
}

func readFiles(pid int) reading {
	r := reading{pid, time.Now(), map[string]bool{}}
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return r // the process has ended
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	var link [32]byte
	for _, name := range names {
		if n, err := unix.Readlinkat(int(dir.Fd()), name, link[:]); err == nil {
			r.sockets[string(link[:n])] = true
		}
	}
	return r
}

// inode asks the kernel for one socket, as described in sock_diag(7). It returns 0 if there is none.
func inode(local, remote *net.TCPAddr) uint32 {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	request := struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		Ports                  [4]byte
		Local, Remote          [16]byte
		Interface              uint32
		Cookie                 uint64
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.Ports[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.Ports[2:], uint16(remote.Port))
	copy(request.Local[:], local.IP.To4())
	copy(request.Remote[:], remote.IP.To4())
	packet, _ := binary.Append(nil, binary.NativeEndian, request)
	if _, err := unix.Write(fd, packet); err != nil {
		return 0
	}
	const inodeAt = unix.NLMSG_HDRLEN + 68 // the last field of inet_diag_msg
	reply := make([]byte, 1024)
	if n, err := unix.Read(fd, reply); err != nil || n < inodeAt+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeAt:])
}
