package proxy

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Supported reports whether a Network can tell its hosts apart on this system.
const Supported = true

// dialler returns the host whose process has the other end of c open, or "" if it is none of them.
func dialler(c *net.TCPConn, hosts map[string]int) string {
	socket := fmt.Sprintf("socket:[%d]", inode(c.RemoteAddr().(*net.TCPAddr), c.LocalAddr().(*net.TCPAddr)))
	for host, pid := range hosts {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		files, _ := os.ReadDir(dir) // the process may have ended
		for _, file := range files {
			if link, _ := os.Readlink(dir + file.Name()); link == socket {
				return host
			}
		}
	}
	return ""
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
