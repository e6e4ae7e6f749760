// Package rawfile reads and writes files without waking Go's scheduler.
//
// In a process that was idle, any call that the scheduler is told of wakes its monitor thread, which
// then polls every 20 µs until the process is idle again. That costs many times what the call does.
package rawfile

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/buffer"
	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/loop"
	"paddock/internal/base/room"
)

// ReadAt is f.ReadAt, which it calls unless all the bytes are cached. f should be
// opened with O_NOATIME, since to note the time can wait for the disk. It returns [room.ErrHung] rather than wait for a disk that hangs.
func ReadAt(f *os.File, dst []byte, at int64) (int, error) {
	var n uintptr
	fsutil.WhileOpen(f, func(fd uintptr) {
		vector := unix.Iovec{Base: unsafe.SliceData(dst), Len: uint64(len(dst))}
		n, _, _ = unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(at), 0, unix.RWF_NOWAIT)
	})
	if int(n) == len(dst) && !fault.SlowReads() {
		return len(dst), nil
	}
	return readFromDisk(f, dst, at)
}

// readFromDisk reads into memory of its own, which a call that is given up may still fill.
func readFromDisk(f *os.File, dst []byte, at int64) (int, error) {
	loop.Block()
	own, n := buffer.Get(len(dst)), 0
	err := room.Local().AwaitRead(func() (err error) {
		n, err = f.ReadAt(*own, at)
		return err
	})
	if errors.Is(err, room.ErrHung) {
		return 0, err
	}
	defer buffer.Put(own)
	return copy(dst, (*own)[:n]), err
}
