package cluster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A copy of a worker's directory is what a power cut at that moment would have left, so only something outside it
// can tell the two apart. A worker therefore notes in storage how far its log is on disk, in a head under this prefix.
// No commit waits for that, and a note that is missing or late only lets a copy pass.
const logNotePrefix = ".log."

const (
	logNoteEvery = 5 * time.Second
	logNoteWait  = 3 * time.Second // of a start, which must go on without storage
)

type logNote struct {
	Directory lease.DirectoryID `json:"directory"`
	Offset    uint64            `json:"offset"`
}

func (b *Binding) logNoteName() string {
	return fmt.Sprintf("%s%x", logNotePrefix, sha256.Sum256([]byte(b.node.config.Name)))
}

// NotedLog returns an offset that this directory's log has reached on disk, or 0 if storage doesn't tell of one in time.
func (b *Binding) NotedLog(ctx context.Context) uint64 {
	if !b.node.hadLog {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, logNoteWait)
	defer cancel()
	for range recordRetries.Tries(ctx) {
		if state, err := b.Storage().Read(ctx, b.logNoteName()); err == nil {
			var note logNote
			if decode("the note of a log", state.Head.Settings, &note) != nil || note.Directory != b.node.Directory() {
				return 0
			}
			return note.Offset
		}
	}
	b.node.config.Logger.Warn("starting without storage, and so without a check that this directory is no earlier copy")
	return 0
}

// NoteLog keeps the note, which is at noted, up with reached until ctx ends.
func (b *Binding) NoteLog(ctx context.Context, noted uint64, reached func() uint64) {
	for running := true; running; running = ctxtime.Sleep(ctx, logNoteEvery) {
		if offset := reached(); offset != noted && b.noteLog(ctx, offset) == nil {
			noted = offset
		}
	}
}

func (b *Binding) noteLog(ctx context.Context, offset uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	_, err := storage.Update(ctx, b.Storage(), b.logNoteName(), func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Settings = encode(logNote{b.node.Directory(), offset})
		return head, nil
	})
	return err
}
