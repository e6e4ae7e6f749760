package pages

import (
	"bytes"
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

// A part of one of the kernel's pages here is what a frame is where those have 64 KiB.
func TestGivingMemoryBackEmptiesNothingBesideIt(t *testing.T) {
	t.Parallel()
	const parts = 12
	part := os.Getpagesize() / 4
	a, err := newArena(int64(parts * part))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = a.close() }()
	for to := range parts {
		for from := range to {
			copy(a.memory, bytes.Repeat([]byte{1}, parts*part))
			discard(a.memory, from*part, to*part)
			for i := range parts {
				whole := from <= i-i%4 && i-i%4+4 <= to
				if emptied := a.memory[i*part] == 0; emptied != whole {
					t.Fatalf("after giving back parts %d to %d, part %d is emptied: %t", from, to-1, i, emptied)
				}
			}
		}
	}
}
