package dbfile

import "golang.org/x/sys/unix"

// getLock sees this process's own locks too.
const getLock = unix.F_OFD_GETLK
