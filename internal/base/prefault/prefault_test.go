package prefault

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func backed(t *testing.T, memory []byte) int {
	t.Helper()
	pages := make([]byte, len(memory)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&pages[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(pages, []byte{1}) * os.Getpagesize()
}

func TestACursorBacksItsRegionStepByStepAndChangesNothing(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 8*piece, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	copy(memory, "books")
	c, size := Cursor{Step: 2 * piece}, 3*piece+os.Getpagesize()
	for _, want := range []int{2 * piece, size, size} {
		c.Touch(Of(memory).First(int64(size) - 1))
		if got := backed(t, memory); got != want {
			t.Errorf("%d bytes are backed, want %d", got, want)
		}
	}
	c.Touch(Region{})
	if !bytes.HasPrefix(memory, []byte("books\x00")) {
		t.Errorf("the memory now starts with %q", memory[:8])
	}
}
