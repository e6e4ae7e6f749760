package fsutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// Punch gives a range of a file back to the disk, where the file system can. The range then reads
// as zeros. Nothing depends on that, so it reports no error.
func Punch(f *os.File, offset, length int64) {
	WhileOpen(f, func(fd uintptr) {
		_ = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// Uncache drops a range of a file, which has been synced, from the kernel's cache.
func Uncache(f *os.File, offset, length int64) {
	WhileOpen(f, func(fd uintptr) { _ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED) })
}

// WhileOpen calls use unless f is closed. The descriptor can't pass to another file meanwhile.
func WhileOpen(f *os.File, use func(fd uintptr)) {
	if raw, err := f.SyscallConn(); err == nil {
		_ = raw.Control(use)
	}
}
