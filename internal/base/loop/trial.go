package loop

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Trial says whether the variable X has a trial's letter.
func Trial(letter string) bool {
	x := os.Getenv("X")
	return strings.HasPrefix(x, "+") && strings.Contains(x, letter)
}

// Poll looks for events now, and says whether that has brought work.
func Poll() bool {
	b, l := batches.Get().(*batch), started.Load()
	defer batches.Put(b)
	l.poller.poll(b, 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.schedule(b.ready)
	return !l.tasks.empty()
}

// WakeAt has the kernel announce only so many bytes.
func (s *Socket) WakeAt(n int) {
	_ = s.control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, n) })
}

// Doubt makes the next read ask the kernel.
func (s *Socket) Doubt() { s.in.events.Add(1) }

func init() {
	if Trial("h") {
		var b strings.Builder
		b.Grow(256 << 20)
		b.WriteByte(0)
		_ = unix.Madvise(unsafe.Slice(unsafe.StringData(b.String()), 256<<20), unix.MADV_HUGEPAGE)
		debug.FreeOSMemory()
	}
	if Trial("p") {
		helpAfter, leastPatience, mostPatience = 3e6, 5e6, 25e6
	}
}
