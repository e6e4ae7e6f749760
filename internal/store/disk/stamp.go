package disk

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/olddisk"
	"paddock/internal/base/witness"
)

// Once a store is sure of its disk, the index counts its writes, and the witness gets that count after each fsync (P4).
//
// The count must vouch for all earlier writes too. But Pebble takes a damaged end of its manifest for a torn write, and then opens
// with its latest log and without the tables before that. So each write has a key of its own, its link, and deletes the link before it.
// If any writes go missing, an earlier link is back.

const stampNote Note = "stamp"

const linkPrefix = "write "

type stamper struct {
	mu      sync.Mutex // held through each write, so that they are in the order of their links
	start   uint64     // 0 until writes are counted
	count   uint64
	witness *witness.File
}

func linkKey(count uint64) []byte {
	return binary.BigEndian.AppendUint64(identity.key(linkPrefix), count)
}

func (s *stamper) commit(b *pebble.Batch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.start != 0 {
		_ = b.Delete(linkKey(s.count), nil)
		s.count++
		_ = b.Set(linkKey(s.count), binary.BigEndian.AppendUint64(nil, s.start), nil)
	}
	return b.Commit(pebble.NoSync)
}

// shown returns a count that covers every write that a reader may have seen, and the witness for it.
func (s *stamper) shown() (uint64, *witness.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count, s.witness
}

func (d *Disk) links() (all []olddisk.Position) {
	for key, value := range d.Scan(identity, linkPrefix) {
		if count, ok := strings.CutPrefix(key, linkPrefix); ok && len(count) == 8 && len(value) == 8 {
			all = append(all, olddisk.Position{Start: binary.BigEndian.Uint64(value), Count: binary.BigEndian.Uint64([]byte(count))})
		}
	}
	return all
}

// Stamp says how far the disk has come. It is zero if that isn't known, or if earlier writes are missing.
func (d *Disk) Stamp() (stamp olddisk.Stamp) {
	links := d.links()
	if !d.Note(stampNote, &stamp) || len(links) != 1 || links[0].Start != stamp.At.Start {
		return olddisk.Stamp{}
	}
	stamp.At.Count = links[0].Count
	return stamp
}

// Witness begins to count writes under a new stamp, and returns once the witness has the disk's position.
func (d *Disk) Witness(ctx context.Context, stamp olddisk.Stamp, w *witness.File) error {
	s, earlier := &d.stamper, d.links()
	b := d.db.NewBatch()
	defer b.Close()
	for _, link := range earlier {
		_ = b.Delete(linkKey(link.Count), nil)
		stamp.At.Count = link.Count
	}
	stamp.At.Count++
	_ = b.Set(linkKey(stamp.At.Count), binary.BigEndian.AppendUint64(nil, stamp.At.Start), nil)
	if d.putNote(b, stampNote, stamp); d.Err() != nil {
		return d.Err()
	}
	s.mu.Lock()
	s.start, s.count = stamp.At.Start, stamp.At.Count
	d.check(b.Commit(pebble.NoSync))
	s.mu.Unlock()

	// The writes before the stamp have no links. Once it is only in a table, they can't go missing without it.
	if err := d.retireLogs(ctx); err != nil {
		return err
	}
	// The store may be serving. So no write may come between this fsync and the witness's taking over.
	s.mu.Lock()
	defer s.mu.Unlock()
	if stamp.At.Count = s.count; d.check(d.db.LogData(nil, pebble.Sync)) && d.check(w.Set(stamp.At)) {
		s.witness = w
	}
	return d.Err()
}

// retireLogs flushes until all of Pebble's present logs are gone. It keeps a few flushed ones for reuse, and would replay
// them after damage to its manifest. Each flush reuses the oldest.
func (d *Disk) retireLogs(ctx context.Context) error {
	index := os.DirFS(filepath.Join(d.dir, indexDir))
	files, err := fs.ReadDir(index, ".")
	if !d.check(err) {
		return d.Err()
	}
	remains := func(file fs.DirEntry) bool {
		_, err := fs.Stat(index, file.Name())
		return strings.HasSuffix(file.Name(), ".log") && !errors.Is(err, fs.ErrNotExist)
	}
	for slices.ContainsFunc(files, remains) {
		flushed, err := d.db.AsyncFlush()
		if !d.check(err) {
			return d.Err()
		}
		select {
		case <-flushed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Unwitness erases the witness, and returns a position that has all that the store has acknowledged. It must acknowledge no more.
func (d *Disk) Unwitness() (olddisk.Position, error) {
	last := d.Stamp().At
	if err := d.Sync(); err != nil {
		return last, err
	}
	return last, d.stamper.witness.Erase()
}
