package partition

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// socket returns the inode of the TCP socket with these ends, or 0. With no remote end it finds
// a listener. It asks sock_diag(7), since reading /proc/net/tcp takes tens of milliseconds.
func socket(local, remote netip.AddrPort) uint32 {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)

	const idAt, cookieAt, requestSize, inodeAt = 24, 64, 72, 84
	request := make([]byte, requestSize) // nlmsghdr, then inet_diag_req_v2
	binary.NativeEndian.PutUint32(request, requestSize)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[16], request[17] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[idAt:], local.Port())
	binary.BigEndian.PutUint16(request[idAt+2:], remote.Port())
	copy(request[idAt+4:], local.Addr().Unmap().AsSlice())
	copy(request[idAt+20:], remote.Addr().Unmap().AsSlice())
	binary.NativeEndian.PutUint64(request[cookieAt:], ^uint64(0)) // INET_DIAG_NOCOOKIE
	if _, err := unix.Write(fd, request); err != nil {
		return 0
	}

	reply := make([]byte, 1024) // nlmsghdr, then inet_diag_msg
	size, err := unix.Read(fd, reply)
	if err != nil || size < inodeAt+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(reply[inodeAt:])
}

// holds says whether a process has the socket open.
func holds(pid int, inode uint32) bool {
	want := fmt.Sprintf("socket:[%d]", inode)
	fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // the pattern is well formed
	for _, fd := range fds {
		if name, err := os.Readlink(fd); err == nil && name == want {
			return true
		}
	}
	return false
}
