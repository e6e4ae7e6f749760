package cluster

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A copy of a worker's directory is what a power cut at that moment would have left, so only something outside it
// can tell the two apart. A worker therefore notes in storage how far its log is on disk, in a head under this prefix.
// No commit waits for that, and a note that is missing or late only lets a copy pass.
//
// A log that is found to have gone back goes on as a new branch, with a note of its own. The real log may then return: it lacks
// only replicas that were made on the branch, since one that was read from disk takes no records, and T2 counts those as lost.
const logNotePrefix = ".log."

const (
	logNoteEvery = 5 * time.Second
	logNoteWait  = 3 * time.Second // of a start, which must go on without storage
)

type logNote struct {
	Directory lease.DirectoryID `json:"directory"`
	Branch    uint64            `json:"branch,omitempty"`
	Offset    uint64            `json:"offset"`
}

func (l label) noteName() string {
	return fmt.Sprintf("%s%x", logNotePrefix, sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", l.Worker, uint64(l.Directory), l.Branch)))
}

func notedOffset(head lease.Head) uint64 {
	var note logNote
	if decode("the note of a log", head.Settings, &note) != nil {
		return 0
	}
	return note.Offset
}

// NotedLog returns an offset that this directory's log has reached on disk, or 0 if storage doesn't tell of one in time.
func (b *Binding) NotedLog(ctx context.Context) uint64 {
	if !b.node.hadLog {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, logNoteWait)
	defer cancel()
	for range recordRetries.Tries(ctx) {
		if state, err := b.Storage().Read(ctx, b.node.label.noteName()); err == nil {
			return notedOffset(state.Head)
		}
	}
	b.node.config.Logger.Warn("starting without storage, and so without a check that this directory is no earlier copy")
	return 0
}

// NoteLog keeps the note, which is at noted, up with reached until ctx ends. A log that went back must have its damage on disk.
func (b *Binding) NoteLog(ctx context.Context, noted uint64, wentBack bool, reached func() uint64) {
	l := b.node.label
	for wentBack {
		var err error
		if l, err = branch(b.node.config.Dir); err == nil {
			noted = 0
			break
		}
		b.node.config.Logger.Warn("can't write the directory's label, and so can't note how far its log is", "error", err)
		if !ctxtime.Sleep(ctx, logNoteEvery) {
			return
		}
	}
	for running := true; running; running = ctxtime.Sleep(ctx, logNoteEvery) {
		if offset := reached(); offset > noted && b.noteLog(ctx, l, offset) == nil {
			noted = offset
		}
	}
}

func branch(dir string) (label, error) {
	l, err := readLabel(dir)
	if err != nil {
		return l, err
	}
	l.Branch = rand.Uint64()
	return l, l.write(dir)
}

// noteLog never lowers a note, as a copy that started without storage would.
func (b *Binding) noteLog(ctx context.Context, l label, offset uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	_, err := storage.Update(ctx, b.Storage(), l.noteName(), func(_ lease.Number, head lease.Head) (lease.Head, error) {
		head.Settings = encode(logNote{l.Directory, l.Branch, max(offset, notedOffset(head))})
		return head, nil
	})
	return err
}
