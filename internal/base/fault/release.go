//go:build !faults

package fault

import (
	"os"
	"time"
)

// Off says whether a test has switched the rule off.
func Off(Rule) bool { return false }

// Disk is called before each read, write and fsync of a node's own disk. A test may delay or fail it.
func Disk(DiskOp) error { return nil }

// AwaitReply is called once storage has taken a tenant's head. A test may delay the reply: to every cold head and tombstone, and to some others.
func AwaitReply(bool) {}

// SlowReads says whether a test delays reads, so that none may pass for one from the kernel's cache.
func SlowReads() bool { return false }

// Near says whether a proxy should take a standby for much nearer than the writer. On one machine none is, so R5 would go untested.
func Near() bool { return false }

// FreeDisk returns the measured room on a disk, or what a test has put in its place.
func FreeDisk(measured int64) int64 { return measured }

// Wrote is told of bytes that were written to a file, and of whether their fsync succeeded. See [PowerCut].
func Wrote(*os.File, int64, int64, bool) {}

// Now returns the wall clock, which a test may have moved.
func Now() time.Time { return time.Now() }

// Elapsed reads a monotonic clock. A test may have it stand still while the process is paused, as in a frozen virtual machine.
func Elapsed(read func() time.Duration) time.Duration { return read() }

// Reach is called at each [Step]. A test may have the process stop there, as by SIGSTOP.
func Reach(Step) {}
