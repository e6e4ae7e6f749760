//go:build faults

package fault

import (
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// sprung is the end of the last trap that has stopped the process, in Unix nanoseconds.
var sprung atomic.Int64

// Reach is called at each [Step]. A test may have the process stop there, as by SIGSTOP.
func Reach(step Step) {
	trap := plan.Load().Trap
	if until := trap.Until.UnixNano(); trap.Step != step || time.Now().After(trap.Until) || sprung.Swap(until) == until {
		return
	}
	stop := func() { _ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP) } // this thread must go no further
	if trap.After > 0 {
		time.AfterFunc(trap.After, stop)
	} else {
		stop()
	}
}
