package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData skips the file's timestamps, which would cost a second disk write.
func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
