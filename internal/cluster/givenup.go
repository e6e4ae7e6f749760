package cluster

import (
	"context"
	"slices"

	"paddock/internal/storage"
)

// A worker may be off while the operator goes on with an old copy, and return with marks of the lost history. Those must stop only itself.
// So until storage has passed its check, a worker tells others the era that it stopped in, and they pass over one that was given up.

// eraOfMarks returns "" once the worker may have left a mark in this start.
func (b *Binding) eraOfMarks() string {
	if b.marks.passed.Load() {
		return ""
	}
	return b.marks.era
}

func (b *Binding) knownRecord() *Record {
	if r := b.node.records.Load(); r != nil {
		return r.Current()
	}
	return b.marks.firstRecord.Load()
}

// heeds says whether another worker's mark counts. A worker that knows no record yet serves nothing, and its check will ask again.
func (b *Binding) heeds(told mark) bool {
	r := b.knownRecord()
	return told.Era == "" || r != nil && !slices.Contains(r.GivenUp, told.Era)
}

// peekRecord gives a worker with no cached record one for [Binding.heeds].
func (b *Binding) peekRecord() error {
	if b.knownRecord() != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(b.node.ctx, readTimeout)
	defer cancel()
	state, err := b.storage.Read(ctx, storage.RecordName)
	if err != nil {
		return err
	}
	r, err := readRecord(state.Head)
	if err == nil {
		b.marks.firstRecord.Store(r)
	}
	return err
}
