package fsutil

import "golang.org/x/sys/unix"

// most descriptors take half a megabyte of the kernel's memory.
const most = 1 << 16

// GrowFileTable makes room for the process's open files ahead of need. If that fails, the table
// still grows as needed.
//
// Linux doubles the table of descriptors whenever it is full, and each time no thread gets a new
// one for some 30 ms. A rush of connections, as in a failover, would meet five or six such stops.
func GrowFileTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, most))-1); err == nil {
		_ = unix.Close(fd)
	}
}
