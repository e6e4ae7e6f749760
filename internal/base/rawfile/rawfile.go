// Package rawfile reads and writes files without waking Go's scheduler.
//
// In a process that was idle, any call that the scheduler is told of wakes its monitor thread, which
// then polls every 20 µs until the process is idle again. That costs many times what the call does.
package rawfile

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/fsutil"
)

// ReadAt is f.ReadAt, which it calls unless all the bytes are cached. f should be
// opened with O_NOATIME, since to note the time can wait for the disk.
func ReadAt(f *os.File, dst []byte, at int64) (int, error) {
	var n uintptr
	fsutil.WhileOpen(f, func(fd uintptr) {
		vector := unix.Iovec{Base: unsafe.SliceData(dst), Len: uint64(len(dst))}
		n, _, _ = unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(at), 0, unix.RWF_NOWAIT)
	})
	if int(n) == len(dst) {
		return len(dst), nil
	}
	return f.ReadAt(dst, at)
}
