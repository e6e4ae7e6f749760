package worker

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	mib = 1 << 20
	gib = 1 << 30
)

func TestTheDefaultsFollowTheMachineWithinLimits(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	type sizes struct{ memory, cache, log, spool, cores int64 }
	for name, c := range map[string]struct {
		config Config
		host   machine
		want   sizes
	}{
		"tiny":     {Config{OnHost: 1}, machine{200 * mib, 512 * mib, 1}, sizes{128 * mib, 128 * mib, 128 * mib, 256 * mib, 1}},
		"ordinary": {Config{OnHost: 1}, machine{4 * gib, 32 * gib, 4}, sizes{2 * gib, 8 * gib, 4 * gib, 2 * gib, 4}},
		"huge":     {Config{OnHost: 1}, machine{512 * gib, 8192 * gib, 64}, sizes{4 * gib, 32 * gib, 8 * gib, 16 * gib, 64}},
		"shared":   {Config{OnHost: 4}, machine{8 * gib, 128 * gib, 10}, sizes{1 * gib, 8 * gib, 4 * gib, 2 * gib, 3}},
		"crowded":  {Config{OnHost: 16}, machine{8 * gib, 128 * gib, 4}, sizes{256 * mib, 2 * gib, 1 * gib, 512 * mib, 2}},
		"chosen": {
			Config{OnHost: 1, Memory: 48 * gib, CacheDisk: 500 * gib}, machine{64 * gib, 1024 * gib, 8}, sizes{48 * gib, 500 * gib, 8 * gib, 16 * gib, 8},
		},
	} {
		b := c.config.share(c.host)
		if got := (sizes{b.memory, b.cacheDisk, b.logDisk, b.spoolDisk, int64(b.cores)}); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAnOperatorsThreadsAreNotShared(t *testing.T) {
	t.Setenv("GOMAXPROCS", "12")
	config := Config{OnHost: 4}
	if cores := config.share(machine{8 * gib, 128 * gib, 12}).cores; cores != 12 {
		t.Errorf("got %d threads", cores)
	}
}

func TestThePartsOfAnyMemoryFitInIt(t *testing.T) {
	for memory := int64(minMemory); memory < 1024*gib; memory += memory / 3 {
		config := Config{OnHost: 1, Memory: memory}
		b := config.share(machine{})
		if min(b.pages, b.idle, b.bodies) <= 0 || b.sqlite+b.pages+b.heap > memory*95/100 || b.idle >= b.sqlite || b.bodies+b.forwarded >= b.heap {
			t.Errorf("%d MiB are divided as %+v", memory/mib, b)
		}
	}
}

func TestThePageCacheCanMakeUpForTheLargestHeapAndStatement(t *testing.T) {
	for memory := int64(512e6); memory < 1024*gib; memory += memory / 3 {
		config := Config{OnHost: 1, Memory: memory}
		b := config.share(machine{})
		ordinary, worst := b.shortfall(0), b.shortfall(b.heapLimitFor(b.maxHeap*3/4, memory, b.statement)-b.heap+b.statement)
		if ordinary > 0 || worst > b.pages-b.pages/8 || int64(b.connections(true))*secureConnection > b.maxHeap*3/4 {
			t.Errorf("%d MiB fall short by %d, and at worst by %d, as %+v", memory/mib, ordinary, worst, b)
		}
	}
}

// It doesn't run in parallel, since it arranges the heap.
func TestReservingTheHeapTakesNoMemory(t *testing.T) {
	const size = 256 << 20
	untouched(size / 2)[0] = 1 // leaves used pages at the heap's end
	runtime.GC()
	faults := func() int64 {
		var used unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_THREAD, &used); err != nil {
			t.Fatal(err)
		}
		return used.Minflt
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := faults()
	heap := untouched(size)
	if n := faults() - before; len(heap) != size || n > size/4096/4 {
		t.Errorf("reserving %d bytes touched %d pages", len(heap), n)
	}
}

func TestThePageCacheLeavesRoomForTheWholeProgram(t *testing.T) {
	const resident, heapOver = 80e6, 100e6 // the binary alone has 76 MB
	config := Config{OnHost: 1, Memory: 512e6}
	b := config.share(machine{})
	if all := resident + b.heap + heapOver + b.sqlite + b.pages - b.shortfall(heapOver); all > b.memory {
		t.Errorf("the parts take %d bytes", all)
	}
}
