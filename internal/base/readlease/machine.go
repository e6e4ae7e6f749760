package readlease

import (
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/fault"
)

// SimulatedMachine is the environment variable that declares a process to be on a machine of its own, with that name.
// It lets a benchmark or a test on one machine use read leases. It is off because one frozen machine then stops both clocks,
// so set it for nothing else (journal/read-leases.md).
const SimulatedMachine = "PADDOCK_SIMULATED_MACHINE"

// UnknownMachine is the name with which a process passes for one that has no boot id, and so no clock to offer.
const UnknownMachine = "unknown"

// ThisMachine returns the one that this process runs on.
func ThisMachine() Machine { return thisClock().Machine }

var thisClock = sync.OnceValue(func() Clock {
	if name := os.Getenv(SimulatedMachine); name == UnknownMachine {
		return Clock{}
	} else if name != "" {
		return Clock{Machine(xxh3.HashString(name) | 1), rand.Uint64()}
	}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without one, the machine is unknown
	digits := strings.ReplaceAll(string(boot), "-", "")
	machine, _ := strconv.ParseUint(digits[:min(len(digits), 16)], 16, 64)
	return Clock{Machine(machine), rand.Uint64()}
})

var started = time.Now()

// Now reads this process's clock, for a request that it is about to send. There is no reading if its machine is unknown.
func Now() Reading {
	clock := thisClock()
	if clock.Machine == 0 {
		return Reading{}
	}
	return Reading{clock, uint64(fault.Elapsed(sinceStart).Milliseconds())}
}

func sinceStart() time.Duration { return time.Since(started) }
