//go:build long

package cluster

import (
	"context"
	"sync"
	"testing"
	"time"
)

// An idleLog has no replica. It grows only as often as the test lets it.
type idleLog chan uint64

func (idleLog) Branch() uint64                      { return 0 }
func (idleLog) Check(context.Context, uint64) error { return nil }

func (l idleLog) Grow(ctx context.Context) (uint64, error) {
	select {
	case end := <-l:
		return end, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// A worker may get a replica, acknowledge a commit and die before it can write to storage again. So its last note must be recent all along.
func TestAnIdleWorkerKeepsNotingItsLogOnS3(t *testing.T) {
	n := join(t, "a", t.TempDir())
	b, err := n.UseStorage(unchecked{founded(t)}, "s3://books")
	must(t, err)
	var noting sync.WaitGroup
	defer noting.Wait()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	log := make(idleLog)
	noting.Go(func() { b.NoteLog(ctx, log) })
	for end := uint64(1); end <= 3; end++ {
		select {
		case log <- end:
		case <-ctx.Done():
			t.Fatalf("it made only %d notes in a minute, so a copy of that age would pass", end-1)
		}
	}
	if noted, err := b.readNote(ctx, n.label); err != nil || noted < 2 {
		t.Errorf("the note has %d: %v", noted, err)
	}
}
