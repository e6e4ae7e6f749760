package fsutil

import (
	"bytes"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Punch erases a range of a file that is open for reading and writing. It gives the range back to the disk,
// or, where the file system can't or is too full for that, overwrites it with zeros.
func Punch(f *os.File, offset, length int64) error {
	err := os.ErrClosed
	WhileOpen(f, func(fd uintptr) {
		err = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	if err == nil {
		return nil
	}
	return zero(f, offset, length)
}

// zero leaves alone what reads as zeros already, which may be a hole.
func zero(f *os.File, offset, length int64) error {
	var block, zeros [4 << 10]byte
	for end := offset + length; offset < end; offset += int64(len(block)) {
		n, err := f.ReadAt(block[:min(int64(len(block)), end-offset)], offset)
		if !bytes.Equal(block[:n], zeros[:n]) {
			if _, err := f.WriteAt(zeros[:n], offset); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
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
