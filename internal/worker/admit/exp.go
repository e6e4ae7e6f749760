package admit

import (
	"sync/atomic"
	"syscall"
	"time"
)

var lastWake, burst atomic.Int64

func Note() {
	n := time.Now().UnixMilli()
	if n-lastWake.Swap(n) > 450 {
		burst.Add(1)
	}
}
func Y() {
	if burst.Load()%4 == 3 {
		syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	}
}
func G(least int64) func() {
	if m := burst.Load() % 4; m >= least && m < 3 {
		return giveWay()
	}
	return func() {}
}
