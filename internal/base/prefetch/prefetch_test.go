package prefetch

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAListOutlastsItsMemoryAndTakesOnlyWhatFits(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	var l List
	Add[int](&l, nil)
	AddSlice(&l, memory[:0])
	AddSlice(&l, memory[lineSize-1:][:2])
	for range 2 * maxSpans {
		AddSlice(&l, memory)
	}
	if err := unix.Munmap(memory); err != nil {
		t.Fatal(err)
	}
	l.Fetch()
	if first, second := l.spans[0].Load()%lineSize, l.spans[1].Load()%lineSize; first != 2 || second != lineSize-1 || l.count.Load() != maxSpans {
		t.Errorf("the list has %d spans, and begins with %d and %d lines", l.count.Load(), first, second)
	}
}
