package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/parallel"
)

// The batches of format 1 name no shard.
const backlogFileFormat = 2

// The backlog file is a file with all that storage doesn't have yet. It is pages of JSON in S2 streams, which have checksums:
// one with everything, and then some with what has changed. A batch may stay there after it is stored, since to store it
// again changes nothing.
const (
	backlogFileFile = "audit"
	// backlogFileWait bounds a call's wait for the disk. One that fails or hangs must not stop a revocation or a drain.
	backlogFileWait = 400 * time.Millisecond
	// backlogFileGap gathers the changes that nobody waits for.
	backlogFileGap = 10 * time.Millisecond
	// backlogFileSlack is how far the file may grow beyond twice its first page.
	backlogFileSlack = 1 << 20
)

var errSlowDisk = errors.New("the disk doesn't answer")

// A page's counts replace those of earlier pages.
type page struct {
	Format  int              `json:"format"`
	Batches []batch          `json:"batches,omitempty"`
	Pending []api.AuditEvent `json:"pending,omitempty"`
	Running []api.AuditEvent `json:"running,omitempty"`
}

// An entry names one of a log's tallies.
type entry struct {
	event   api.AuditEvent
	running bool
}

// A write is one page's way to the disk.
type write struct {
	done chan struct{}
	err  error
}

// A backlogFile is guarded by its log's lock.
type backlogFile struct {
	changed  map[entry]bool
	outdated bool // so that the next write replaces the file
	next     *write
	urgent   chan struct{}

	due, writing bool
	stuck        bool // the write under way has outlasted somebody's wait
}

// note has a tally's new count written.
func (l *Log) note(e entry) {
	if d := &l.backlogFile; !d.outdated && len(d.changed) < maxCalls { // as there may be while the disk hangs
		d.changed[e] = true
		l.write()
	} else {
		l.rewrite()
	}
}

func (l *Log) rewrite() {
	l.backlogFile.changed, l.backlogFile.outdated = nil, true
	l.write()
}

// write returns the next one, which will have all changes so far.
func (l *Log) write() *write {
	d := &l.backlogFile
	if !d.due {
		d.due, d.next = true, &write{done: make(chan struct{})}
	}
	if !d.writing {
		d.writing = true
		go l.writeBacklogFile()
	}
	return d.next
}

// Sync returns once all that has been recorded is on the disk, unless that fails or is far too slow.
func (l *Log) Sync() {
	if l == nil {
		return
	}
	l.mu.Lock()
	stuck := l.backlogFile.stuck
	l.mu.Unlock()
	if !stuck {
		_ = l.awaitBacklogFile(backlogFileWait) // the writer logs a failure
	}
}

func (l *Log) awaitBacklogFile(wait time.Duration) error {
	l.mu.Lock()
	w := l.write()
	parallel.Signal(l.backlogFile.urgent)
	l.mu.Unlock()
	select {
	case <-w.done:
		return w.err
	case <-time.After(wait):
		l.mu.Lock()
		defer l.mu.Unlock()
		l.backlogFile.stuck = l.backlogFile.writing
		return errSlowDisk
	}
}

// writeBacklogFile runs for as long as a write is due.
func (l *Log) writeBacklogFile() {
	for d, more := &l.backlogFile, true; more; {
		select {
		case <-d.urgent:
		case <-time.After(backlogFileGap):
		}
		p, whole, w := l.nextPage()
		if w.err = l.file.write(p, whole); w.err != nil && !l.file.failing {
			l.Logger.Error("audit events can't be kept on the disk, so a crash would lose those that aren't stored", "error", w.err)
		}
		l.file.failing = w.err != nil
		l.mu.Lock()
		if w.err != nil || l.file.room < 0 {
			d.changed, d.outdated = nil, true
		}
		more, d.writing, d.stuck = d.due, d.due, false
		l.mu.Unlock()
		close(w.done)
	}
}

func (l *Log) nextPage() (p page, whole bool, _ *write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d := &l.backlogFile
	if p.Format, whole = backlogFileFormat, d.outdated; whole {
		p.Batches, p.Pending, p.Running = l.unsent, l.pending.list(), l.running.list()
	}
	for e := range d.changed {
		if e.running {
			p.Running = append(p.Running, l.running.event(e.event))
		} else {
			p.Pending = append(p.Pending, l.pending.event(e.event))
		}
	}
	d.changed, d.outdated, d.due = map[entry]bool{}, false, false
	return p, whole, d.next
}

func (ts tallies) list() (events []api.AuditEvent) {
	for e := range ts {
		events = append(events, ts.event(e))
	}
	return events
}

type backlogFileWriter struct {
	path    string
	encoder *s2.Writer
	exists  bool // as this start made it
	room    int
	failing bool
}

func newBacklogFileWriter(dir string) backlogFileWriter {
	if dir == "" {
		return backlogFileWriter{}
	}
	return backlogFileWriter{path: filepath.Join(dir, backlogFileFile), encoder: s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(64<<10))}
}

func (w *backlogFileWriter) write(p page, whole bool) error {
	if w.path == "" {
		return nil
	}
	if len(p.Batches)+len(p.Pending)+len(p.Running) == 0 {
		if !whole {
			return nil
		}
		w.exists, w.room = false, 0
		if err := os.Remove(w.path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	var content bytes.Buffer
	w.encoder.Reset(&content)
	if err := errors.Join(json.NewEncoder(w.encoder).Encode(p), w.encoder.Close()); err != nil {
		return err
	}
	if whole || !w.exists {
		w.exists, w.room = true, content.Len()+backlogFileSlack
		err := fsutil.Replace(w.path, &content)
		if err != nil {
			_ = os.Remove(w.path) // it may have events as pending that are about to be stored
		}
		return err
	}
	w.room -= content.Len()
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = content.WriteTo(file)
	return errors.Join(err, file.Sync(), file.Close())
}

// loadBacklogFile keeps the pages before one that is damaged, as the last may be after a crash.
func (l *Log) loadBacklogFile() error {
	partial, _ := filepath.Glob(filepath.Join(l.Dir, backlogFileFile+".partial-*")) // a pattern that is malformed finds none
	for _, path := range partial {
		_ = os.Remove(path) // it only takes up room
	}
	content, err := os.ReadFile(l.file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	counted := map[entry]api.AuditEvent{}
	for pages := json.NewDecoder(s2.NewReader(bytes.NewReader(content))); err == nil; {
		var p page
		if err = pages.Decode(&p); err == nil && p.Format != 1 && p.Format != backlogFileFormat {
			err = fmt.Errorf("its format is %d, and not %d", p.Format, backlogFileFormat)
		}
		if err == nil {
			l.unsent = append(l.unsent, p.Batches...)
			for i, e := range slices.Concat(p.Pending, p.Running) {
				counted[entry{keyOf(e), i >= len(p.Pending)}] = e
			}
		}
	}
	left := tallies{}
	for _, e := range counted {
		if e.Count > 0 {
			left.add(e, e.Time, e.Count)
		}
	}
	// Storage refuses an hour that the janitor has been to.
	expired := func(hour time.Time) bool { return l.Now().Sub(hour.Truncate(time.Hour)) >= Retention }
	l.unsent = slices.DeleteFunc(l.unsent, func(b batch) bool { return expired(b.Hour) })
	maps.DeleteFunc(left, func(_ api.AuditEvent, t tally) bool { return expired(t.first) })
	l.pending = left
	for e := range left {
		l.classes[limitOf(e)]++
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%s can't be read to its end: %w", l.file.path, err)
}
