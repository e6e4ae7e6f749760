//go:build !faults

package fault

import "time"

// Off says whether a test has switched the rule off.
func Off(Rule) bool { return false }

// Disk is called before each read, write and fsync of a node's own disk. A test may delay or fail it.
func Disk(DiskOp) error { return nil }

// Now returns the wall clock, which a test may have moved.
func Now() time.Time { return time.Now() }
