//go:build linux

package loop

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// readEvery gives each core twenty of the kernel's ticks.
	readEvery = 4 * window
	// fullBelow is the share of idle time under which a woken thread mostly takes its core from one that works.
	fullBelow = 0.1
)

// A machine tells whether the cores that the process may use are full, whoever has them: the process, its neighbours, the
// kernel, or a virtual machine's host.
type machine struct {
	full atomic.Bool
	due  time.Duration // guarded by the loop's mutex

	mu   sync.Mutex
	last ticks
}

// follow has full brought up to date soon, if that is due. Only a busy loop calls it, so a quiet process reads nothing.
func (m *machine) follow(now time.Duration) {
	if now >= m.due {
		m.due = now + readEvery
		go m.read()
	}
}

func (m *machine) read() {
	m.mu.Lock()
	defer m.mu.Unlock()
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // without either of these, no time passes
	stat, _ := os.ReadFile("/proc/stat")
	now := countTicks(string(stat), allowed.IsSet)
	m.full.Store(now.fullSince(m.last))
	m.last = now
}

// ticks are the time of some cores since the machine started.
type ticks struct{ idle, all int64 }

func (t ticks) fullSince(before ticks) bool {
	return t.all > before.all && float64(t.idle-before.idle) < fullBelow*float64(t.all-before.all)
}

// countTicks reads /proc/stat. Programs that yield to all others count as idle.
func countTicks(stat string, allowed func(core int) bool) (t ticks) {
	const nice, idle, iowait, steal = 2, 4, 5, 8 // columns. Those after steal repeat others
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !allowed(core) {
			continue
		}
		for column := 1; column < len(fields) && column <= steal; column++ {
			n, _ := strconv.ParseInt(fields[column], 10, 64)
			if t.all += n; column == nice || column == idle || column == iowait {
				t.idle += n
			}
		}
	}
	return t
}
