package dbfile

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// isLocked tries to read, since Windows enforces its locks, even beyond a file's end.
func isLocked(file *os.File) bool {
	_, err := file.ReadAt(make([]byte, lockBytes), pendingByte)
	return errors.Is(err, windows.ERROR_LOCK_VIOLATION)
}
