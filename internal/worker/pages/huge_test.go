package pages

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

// wantsHugePages reads the kernel's flags for the mapping that holds a page.
func wantsHugePages(t *testing.T, p *page) bool {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	at, holds := uintptr(unsafe.Pointer(p)), false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &from, &to); err == nil {
			holds = from <= at && at < to
		} else if holds && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	t.Fatal("the page has no mapping")
	return false
}

func TestNoHugePageTakesBackMemoryThatWasTrimmed(t *testing.T) {
	t.Parallel()
	a, err := newArena(64 << 20)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = a.close() }()
	for _, count := range []frame{2 * trimBatch, 8 * trimBatch} {
		a.lent.Store(0)
		(&Cache{frames: a}).NextMemory(16 << 20)
		var frames []frame
		for range count {
			frames = append(frames, a.take(1, 1))
		}
		for _, f := range frames {
			a.free(f)
		}
		a.lent.Store(a.limit)
		for more := true; more; {
			more = a.trim()
		}
		if wantsHugePages(t, a.page(count)) {
			t.Errorf("after %d frames were trimmed, the kernel may fill them again", count)
		}
	}
}
