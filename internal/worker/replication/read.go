package replication

import (
	"errors"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/worker/replication/protocol"
	"paddock/internal/worker/replication/wal"
)

const (
	// maxReaders bounds the threads that the protocol's reads can tie up on a slow disk.
	maxReaders = 32
	// readFor is when a reader hands over what it has, so that whoever waits sees progress.
	readFor = 100 * time.Millisecond
	// Entries are read in one call while no more than maxGap lies between two, and maxRun between the
	// first and the last. To copy such a gap costs less than another call.
	maxGap = 8 << 10
	maxRun = 256 << 10
	// The log is read back at 8 MiB a second at most, with a rest after each pass.
	scrubPause, scrubRest = 500 * time.Millisecond, 10 * time.Second
	// lastWords is how long a worker that gives its log up waits for the disk.
	lastWords = time.Minute
)

// scrub ends the process if its log is damaged, so that the other members make new copies while theirs are sound.
func (r *Replicator) scrub() {
	for ctxtime.Sleep(r.ctx, scrubRest) {
		if err := r.log.Scrub(func() bool { return ctxtime.Sleep(r.ctx, scrubPause) }); err != nil {
			r.giveUp(err)
		}
	}
}

// readSome is [protocol.Disk.Read], but waits. Nothing is returned once the replicator is closed.
func (r *Replicator) readSome(refs []protocol.Ref) (entries [][]byte) {
	r.readers <- struct{}{}
	defer func() { <-r.readers }()
	for began := time.Now(); len(entries) < len(refs) && time.Since(began) < readFor; {
		run, _ := r.readRun(refs[len(entries):], nil)
		if len(run) == 0 {
			break
		}
		entries = append(entries, run...)
	}
	return entries
}

// readRun reads the first entry, and those that closely follow it, into buf or a larger buffer. It
// returns none if they were released.
func (r *Replicator) readRun(refs []protocol.Ref, buf []byte) (entries [][]byte, _ []byte) {
	entries, buf, err := r.tryRun(refs, buf)
	if err != nil && !errors.Is(err, wal.ErrReleased) {
		r.giveUp(err)
	}
	return entries, buf
}

// tryRun is readRun for a caller that can do without the entries.
func (r *Replicator) tryRun(refs []protocol.Ref, buf []byte) (entries [][]byte, _ []byte, _ error) {
	first := refs[0].Offset
	offsets, end := []uint64{uint64(first)}, refs[0].End()
	for _, ref := range refs[1:] {
		if ref.Offset < end || ref.Offset > end+maxGap || ref.End() > first+maxRun || ref.Offset/wal.SegmentSize != first/wal.SegmentSize {
			break
		}
		offsets, end = append(offsets, uint64(ref.Offset)), ref.End()
	}
	if size := int(end - first); cap(buf) < size {
		buf = make([]byte, size)
	}
	entries, err := r.log.Read(offsets, buf[:end-first])
	if err != nil && !errors.Is(err, wal.ErrReleased) && len(offsets) > 1 { // a bad sector may lie between two entries
		return r.tryRun(refs[:1], buf)
	}
	return entries, buf, err
}
