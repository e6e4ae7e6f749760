// Package rawfile reads and writes the kernel's cache of a file without telling Go's scheduler.
//
// In a process that was idle, any call that the scheduler is told of wakes its monitor thread, which
// then polls every 20 µs until the process is idle again. That costs many times what the call does.
package rawfile

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadAt is f.ReadAt, which it calls unless all the bytes are cached. f must not be closed meanwhile.
func ReadAt(f *os.File, dst []byte, at int64) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(dst), Len: uint64(len(dst))}
	n, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, f.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(at), 0, unix.RWF_NOWAIT)
	if int(n) == len(dst) {
		return len(dst), nil
	}
	return f.ReadAt(dst, at)
}

// WriteOut writes data and starts it on its way to the disk, but makes nothing durable. If the kernel
// makes it wait, one of Go's threads is lost meanwhile. f must not be closed during the call.
func WriteOut(f *os.File, data []byte, at int64) error {
	fd := f.Fd()
	n, _, _ := unix.RawSyscall6(unix.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(at), 0, 0)
	if int(n) != len(data) {
		_, err := f.WriteAt(data, at) // which finishes the job, or says why not
		return err
	}
	// Only a hint. Since it doesn't wait, it leaves any error for the fsync to find.
	_, _, _ = unix.RawSyscall6(unix.SYS_SYNC_FILE_RANGE, fd, uintptr(at), n, unix.SYNC_FILE_RANGE_WRITE, 0, 0)
	return nil
}
