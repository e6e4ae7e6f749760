//go:build unix

package dbfile

import (
	"os"

	"golang.org/x/sys/unix"
)

func isLocked(file *os.File) bool {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: pendingByte, Len: lockBytes}
	raw, err := file.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.FcntlFlock(fd, getLock, &lock) }) // where there are no locks, SQLite has none either
	}
	return lock.Type == unix.F_WRLCK
}
