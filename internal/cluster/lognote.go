package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A copy of a worker's directory is what a power cut at that moment would have left, so only something outside it
// can tell the two apart. A worker therefore notes in storage how far its log is on disk, in a head under [storage.LogNotePrefix].
// No commit waits for that, and a note that is missing or late only lets a copy pass.

// logNoteEvery holds for an idle worker too, which may get a replica, acknowledge a commit and die before its next note.
const logNoteEvery = 5 * time.Second

// A Log is a worker's log, as far as its note concerns it.
type Log interface {
	// Branch names the note. It changes if the log is found to have gone back.
	Branch() uint64
	// Check holds the log to the offset in its note.
	Check(ctx context.Context, noted uint64) error
	// Grow lengthens the log beyond every copy that has been made of it, and returns its end once that is on disk.
	Grow(ctx context.Context) (uint64, error)
}

type logNote struct {
	Directory lease.DirectoryID `json:"directory"`
	Branch    uint64            `json:"branch,omitempty"`
	Offset    uint64            `json:"offset"`
}

func (l label) noteName() string {
	return fmt.Sprintf("%s%x", storage.LogNotePrefix, sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", l.Worker, uint64(l.Directory), l.Branch)))
}

func notedOffset(head lease.Head) uint64 {
	var note logNote
	if decode("the note of a log", head.Settings, &note) != nil {
		return 0
	}
	return note.Offset
}

// NoteLog checks the log against its note, however long storage takes to give that. It then keeps the note up with the log, until ctx ends.
func (b *Binding) NoteLog(ctx context.Context, log Log) {
	current := func() label {
		l := b.node.label
		l.Branch ^= log.Branch()
		return l
	}
	noted, err := b.readNote(ctx, current())
	if err != nil || log.Check(ctx, noted) != nil {
		return
	}
	l := current()
	var last lease.Head
	for running := true; running; running = ctxtime.Sleep(ctx, logNoteEvery) {
		if offset, err := log.Grow(ctx); err == nil {
			last = b.noteLog(ctx, l, last, offset)
		}
	}
}

func (b *Binding) readNote(ctx context.Context, l label) (offset uint64, _ error) {
	for range recordRetries.Tries(ctx) {
		step, cancel := context.WithTimeout(ctx, readTimeout)
		state, err := b.Storage().Read(step, l.noteName())
		cancel()
		if err == nil {
			return notedOffset(state.Head), nil
		}
	}
	return 0, ctx.Err()
}

// noteLog returns the note's new head, or none if it has failed. Given its last result it needs no claim.
// It never lowers a note, as a recent copy that has passed for the log would.
func (b *Binding) noteLog(ctx context.Context, l label, last lease.Head, offset uint64) lease.Head {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	raise := func(head lease.Head) lease.Head {
		head.Seq, head.Settings = head.Seq+1, encode(logNote{l.Directory, l.Branch, max(offset, notedOffset(head))})
		return head
	}
	var err error
	if last.Exists() {
		last = raise(last)
		err = b.Storage().Publish(ctx, l.noteName(), last)
	}
	if !last.Exists() || errors.Is(err, storage.ErrStale) {
		last, err = storage.Update(ctx, b.Storage(), l.noteName(), func(_ lease.Number, head lease.Head) (lease.Head, error) { return raise(head), nil })
	}
	if err != nil {
		return lease.Head{}
	}
	return last
}
