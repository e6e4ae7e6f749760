package wal

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

var raww = os.Getenv("RAWW") != ""
var mode = os.Getenv("WALMODE")

type iocb struct {
	data         uint64
	key, rwflags uint32
	op           uint16
	prio         int16
	fd           uint32
	buf, n       uint64
	off          int64
	_            uint64
	flags, resfd uint32
}

var ctx uintptr
var efd int
var ev syscall.RawConn
var evf *os.File

func init() {
	if mode == "aio" {
		if _, _, e := unix.Syscall(unix.SYS_IO_SETUP, 4, uintptr(unsafe.Pointer(&ctx)), 0); e != 0 {
			panic(e)
		}
		efd, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
		evf = os.NewFile(uintptr(efd), "ev")
		ev, _ = evf.SyscallConn()
	}
}

func writeAt(f *os.File, b []byte, off int64) (int, error) {
	if !raww {
		return f.WriteAt(b, off)
	}
	n, _, e := unix.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(off), 0, 0)
	if e != 0 || int(n) != len(b) {
		panic(e)
	}
	return int(n), nil
}

var cb iocb
var cbp = &cb

func syncFast(f *os.File) error {
	switch mode {
	case "raw":
		if _, _, e := unix.RawSyscall(unix.SYS_FDATASYNC, f.Fd(), 0, 0); e != 0 {
			return e
		}
		return nil
	case "aio":
		cb = iocb{op: 3, fd: uint32(f.Fd()), flags: 1, resfd: uint32(efd)}
		sent := false
		var res [4]int64
		ev.Read(func(uintptr) bool {
			if !sent {
				sent = true
				if _, _, e := unix.RawSyscall(unix.SYS_IO_SUBMIT, ctx, 1, uintptr(unsafe.Pointer(&cbp))); e != 0 {
					panic(e)
				}
				return false
			}
			n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, ctx, 0, 1, uintptr(unsafe.Pointer(&res)), 0, 0)
			return n == 1
		})
		if res[2] != 0 {
			return syscall.Errno(-res[2])
		}
		return nil
	}
	return syncData(f)
}

func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
