package store

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"paddock/internal/storage"
)

const (
	gateBytes  = 4 * storage.MaxFile // of the calls at one gate, running or waiting
	callWeight = 8 << 10             // a call's goroutine and state
)

// A gate bounds one kind of call. Work that is begun is finished, so calls wait here instead, where
// they cost nothing and leave as soon as their caller gives up.
type gate struct {
	running *semaphore.Weighted
	memory  *semaphore.Weighted
}

// newGates keeps peers' calls apart from clients', since a client's call waits for a peer's.
func newGates() [ops]*gate {
	newGate := func(atOnce int64) *gate {
		return &gate{semaphore.NewWeighted(atOnce), semaphore.NewWeighted(gateBytes)}
	}
	writes, peerWrites := newGate(64), newGate(128)
	return [ops]*gate{
		opHead: newGate(1024), opRead: newGate(64), opScan: newGate(16), opStatus: newGate(64), opFetch: newGate(32),
		opPut: writes, opDelete: writes, opCopy: peerWrites, opErase: peerWrites, opPeerScan: newGate(16),
		opAcceptLoss: newGate(1), opScanBehind: newGate(16), opHandOver: newGate(32),
	}
}

func (g *gate) pass(ctx context.Context, q *request, call func() ([]byte, error)) ([]byte, error) {
	weight := callWeight + min(max(q.size(), 0), storage.MaxFile)
	if !g.memory.TryAcquire(weight) {
		return nil, fmt.Errorf("%w: it is overloaded", errUnavailable)
	}
	defer g.memory.Release(weight)
	if err := g.running.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer g.running.Release(1)
	return call()
}
