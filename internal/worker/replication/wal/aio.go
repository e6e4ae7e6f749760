package wal

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/aio_abi.h, for little-endian machines.
type (
	aioRequest struct {
		_                 [2]uint64
		opcode, _         uint16
		fd                uint32
		_                 [4]uint64
		flags, completion uint32
	}
	aioEvent struct{ _, _, result, _ int64 }
)

const (
	aioFdatasync = 3
	aioSignal    = 1 // completion is an eventfd
)

// An aio has the kernel's own threads do an fdatasync, while the goroutine waits as it would for a socket.
// A thread that blocked would wake Go's monitor, and hand its work to another. It serves one call at a time.
type aio struct {
	context    uintptr
	completion *os.File
	await      func(ready func(uintptr) bool) error
	reap       func(uintptr) bool // made once, to spare each call an allocation

	request aioRequest
	list    *aioRequest
	event   aioEvent
	errno   syscall.Errno // of reap
}

func newAIO() (*aio, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	a := &aio{completion: os.NewFile(uintptr(fd), "completion")}
	a.request, a.list = aioRequest{opcode: aioFdatasync, flags: aioSignal, completion: uint32(fd)}, &a.request
	raw, err := a.completion.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, a.completion.Close())
	}
	// Go's poller is told of every signal, so the eventfd is never read.
	a.await, a.reap = raw.Read, a.tryReap
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0)
	if errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), a.completion.Close())
	}
	return a, nil
}

// fdatasync is the system call of that name. Where the kernel takes no request, or a is nil, it blocks a thread.
func (a *aio) fdatasync(fd uintptr) error {
	if a == nil || !a.submit(fd) {
		return unix.Fdatasync(int(fd))
	}
	err := a.await(a.reap)
	switch {
	case err != nil:
		return err
	case a.errno != 0:
		return os.NewSyscallError("io_getevents", a.errno)
	case a.event.result != 0:
		return os.NewSyscallError("fdatasync", syscall.Errno(-a.event.result))
	}
	return nil
}

func (a *aio) submit(fd uintptr) bool {
	a.request.fd = uint32(fd)
	n, _, _ := unix.RawSyscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&a.list)))
	return n == 1
}

func (a *aio) tryReap(uintptr) (done bool) {
	for {
		var n uintptr
		var noWait unix.Timespec
		n, _, a.errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 1, 1, uintptr(unsafe.Pointer(&a.event)), uintptr(unsafe.Pointer(&noWait)), 0)
		if a.errno != unix.EINTR {
			return n != 0
		}
	}
}

func (a *aio) close() error {
	if a == nil {
		return nil
	}
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, a.context, 0, 0) // it fails only for a context that isn't one
	return a.completion.Close()
}
