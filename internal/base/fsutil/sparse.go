package fsutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// Punch gives a range of a file back to the disk, where the file system can. The range then reads
// as zeros. Nothing depends on that, so it reports no error.
func Punch(f *os.File, offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// Uncache drops a range of a file, which has been synced, from the kernel's cache.
func Uncache(f *os.File, offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}
