package store

import (
	"context"
	"fmt"
	"sync/atomic"

	"paddock/internal/base/pace"
	"paddock/internal/storage"
)

const (
	limiterBytes = 4 * storage.MaxFile // of the calls at one limiter, running or waiting
	callWeight   = 8 << 10             // a call's goroutine and state
)

// A limiter bounds one kind of call. Work that is begun is finished, so calls wait here instead, by their
// callers' ranks. Here they cost nothing, and leave as soon as their caller gives up.
type limiter struct {
	gate  *pace.Gate
	bytes atomic.Int64
}

// newLimiters keeps peers' calls apart from clients', since a client's call waits for a peer's.
func newLimiters() [ops]*limiter {
	wide := func(atOnce int) *limiter {
		return &limiter{gate: pace.NewGate(pace.Config{Limits: pace.Fixed(atOnce)})}
	}
	writes, peerWrites := wide(64), wide(128)
	return [ops]*limiter{
		opHead: wide(1024), opRead: wide(64), opScan: wide(16), opStatus: wide(64), opFetch: wide(32),
		opPut: writes, opDelete: writes, opCopy: peerWrites, opErase: peerWrites, opGather: wide(16),
		opAcceptLoss: wide(1), opScanBehind: wide(16), opHandOver: wide(32), opSettled: wide(4), opReadMany: wide(16),
		opSlots: wide(4),
	}
}

func (e *limiter) pass(ctx context.Context, q *request, call func() ([]byte, error)) ([]byte, error) {
	weight := callWeight + min(max(q.size(), 0), storage.MaxFile)
	defer e.bytes.Add(-weight)
	if e.bytes.Add(weight) > limiterBytes {
		return nil, fmt.Errorf("%w: it is overloaded", errUnavailable)
	}
	turn, err := e.gate.Await(ctx, pace.Work{Rank: q.rank})
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	return call()
}
