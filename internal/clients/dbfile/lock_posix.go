//go:build unix && !linux

package dbfile

import "golang.org/x/sys/unix"

// getLock sees only other processes' locks.
const getLock = unix.F_GETLK
