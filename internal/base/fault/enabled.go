//go:build faults

package fault

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const planEvery = 20 * time.Millisecond

var plan atomic.Pointer[Plan]

// Set puts a plan in force in this process.
func Set(p Plan) { plan.Store(&p) }

func init() {
	Set(Plan{})
	path := os.Getenv("PADDOCK_FAULT_FILE")
	if path == "" {
		return
	}
	load := func() {
		var p Plan
		if b, err := os.ReadFile(path); err == nil && json.Unmarshal(b, &p) == nil {
			Set(p)
		}
	}
	load()
	go func() {
		for range time.Tick(planEvery) {
			timeFrozen()
			load()
		}
	}()
}

// Off says whether a test has switched the rule off.
func Off(r Rule) bool { return slices.Contains(plan.Load().Off, r) }

// Disk is called before each read, write and fsync of a node's own disk. A test may delay or fail it.
func Disk(op DiskOp) error {
	p := plan.Load()
	switch {
	case (op == Write || op == WritePages) && p.DiskFull:
		return syscall.ENOSPC
	case op == Sync && p.SyncFails:
		return syscall.EIO
	case op == Read:
		time.Sleep(p.ReadDelay)
	case op == WritePages:
		time.Sleep(p.WriteDelay)
	case op == Sync:
		time.Sleep(p.SyncDelay)
	}
	return nil
}

// AwaitReply is called once storage has taken a tenant's head. A test may delay the reply: to every cold head and tombstone, and to some others.
func AwaitReply(cold bool) {
	if cold || rand.IntN(4) == 0 {
		time.Sleep(plan.Load().ReplyDelay)
	}
}

// SlowReads says whether a test delays reads, so that none may pass for one from the kernel's cache.
func SlowReads() bool { return plan.Load().ReadDelay > 0 }

// Near says whether a proxy should take a standby for much nearer than the writer. On one machine none is, so R5 would go untested.
func Near() bool { return rand.Float64() < plan.Load().Near }

// FreeDisk returns the measured room on a disk, or what a test has put in its place.
func FreeDisk(measured int64) int64 { return cmp.Or(plan.Load().FreeDisk, measured) }

// Wrote is told of bytes that were written to a file, and of whether their fsync succeeded. See [PowerCut].
func Wrote(f *os.File, offset, length int64, synced bool) {
	before, err := unwritten(f)
	if err == nil && synced && len(before) == 0 {
		return
	}
	var after []span
	for _, s := range before {
		after = append(after, span{s.From, min(s.To, offset)}, span{max(s.From, offset+length), s.To})
	}
	if !synced {
		after = append(after, span{offset, offset + length})
	}
	if err := errors.Join(err, setUnwritten(f, slices.DeleteFunc(after, func(s span) bool { return s.From >= s.To }))); err != nil {
		panic(fmt.Errorf("a failing disk needs extended attributes on %s: %w", f.Name(), err))
	}
}

// Now returns the wall clock, which a test may have moved.
func Now() time.Time { return time.Now().Round(0).Add(plan.Load().ClockSkew) }
