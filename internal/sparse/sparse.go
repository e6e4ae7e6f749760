// Package sparse gives back the disk or the memory that parts of large files take, where the file
// system can. Nothing depends on that, so it reports no errors.
package sparse

import (
	"os"

	"golang.org/x/sys/unix"
)

// Punch gives a range of a file back to the disk. The range then reads as zeros.
func Punch(f *os.File, offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// Uncache drops a range of a file, which has been synced, from the kernel's cache.
func Uncache(f *os.File, offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}
