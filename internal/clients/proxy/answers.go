package proxy

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"paddock/api"
	"paddock/internal/base/buffer"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/hrana"
	"paddock/internal/clients/delivery"
)

// A shared connection can't be held up for one slow client, and an answer that is cut short must be asked for again.
// So long answers are taken whole: into memory while there is some, and then into temporary files.

const (
	answerMemory = 256 << 20
	maxSpool     = 16 << 30
)

var (
	errUnread  = api.Errorf(api.Overloaded, "the tenant's unread answers fill its share of the proxy's disk")
	errDropped = api.Errorf(api.OutcomeUnknown, "the request ran, but its answer was dropped: unread answers fill the proxy's memory, "+
		"and the tenant's share of its temporary files, if it can have any")
)

// answers is the room for the answers that clients have yet to read.
type answers struct {
	memory atomic.Int64 // what is left
	dir    string

	mu      sync.Mutex
	disk    int64 // what is left
	spooled map[delivery.TenantKey]int64
	inUse   atomic.Bool // spooled isn't empty
}

func newAnswers(memory int64, dir string, disk int64) *answers {
	a := &answers{dir: dir, disk: disk, spooled: map[delivery.TenantKey]int64{}}
	a.memory.Store(memory)
	return a
}

// check refuses a tenant that holds more of the disk than it leaves free. Its requests that are under way may take the rest.
func (a *answers) check(tenant delivery.TenantKey) error {
	if !a.inUse.Load() {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spooled[tenant] > a.disk {
		return errUnread
	}
	return nil
}

// spool changes what a tenant holds of the disk, unless it would leave a third as much free.
func (a *answers) spool(tenant delivery.TenantKey, bytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	held := a.spooled[tenant] + bytes
	if bytes > 0 && held > 3*(a.disk-bytes) {
		return false
	}
	if a.spooled[tenant], a.disk = held, a.disk-bytes; held == 0 {
		delete(a.spooled, tenant)
	}
	a.inUse.Store(len(a.spooled) > 0)
	return true
}

// keep holds an answer that is whole already.
func (a *answers) keep(tenant delivery.TenantKey, answer []byte) (io.ReadCloser, error) {
	t := &tail{answers: a, tenant: tenant}
	for piece := range buffer.Pieces(answer) {
		_, _ = t.Write(piece)
	}
	if t.dropped {
		return nil, errDropped
	}
	return t.after(nil), nil
}

// A tail is all of an answer but its beginning. It implements [delivery.Tail].
type tail struct {
	*answers
	tenant delivery.TenantKey

	pieces           net.Buffers
	file             *fsutil.TempFile // has what follows those
	inMemory, onDisk int64
	end              []byte // see lastBytes
	dropped          bool
}

// Write never fails, since the answer must be taken off its connection all the same.
func (t *tail) Write(piece []byte) (int, error) {
	if !t.dropped && !t.hold(piece) && !t.store(piece) {
		t.Reset()
		t.dropped = true
	}
	t.end = lastBytes(t.end, piece)
	return len(piece), nil
}

// lastBytes returns a copy of as much of the end of a and b as can hold a pipeline's base_url.
func lastBytes(a, b []byte) []byte {
	b = b[max(len(b)-hrana.EndBytes, 0):]
	return slices.Concat(a[max(len(a)+len(b)-hrana.EndBytes, 0):], b)
}

func (t *tail) hold(piece []byte) bool {
	if t.file != nil {
		return false
	}
	size := int64(len(piece))
	if t.memory.Add(-size) < 0 {
		t.memory.Add(size)
		return false
	}
	t.pieces, t.inMemory = append(t.pieces, bytes.Clone(piece)), t.inMemory+size
	return true
}

func (t *tail) store(piece []byte) bool {
	if !t.spool(t.tenant, int64(len(piece))) {
		return false
	}
	t.onDisk += int64(len(piece))
	var err error
	if t.file == nil {
		t.file, err = fsutil.CreateTemp(t.dir, "paddock-answer-")
	}
	if err == nil {
		_, err = t.file.Write(piece)
	}
	return err == nil
}

func (t *tail) Reset() {
	if t.file != nil {
		_ = t.file.Close() // it has no name, so nothing is lost
	}
	if t.onDisk > 0 {
		t.spool(t.tenant, -t.onDisk)
	}
	if t.inMemory > 0 {
		t.memory.Add(t.inMemory)
	}
	*t = tail{answers: t.answers, tenant: t.tenant}
}

func (t *tail) size() int64 { return t.inMemory + t.onDisk }

// after returns the whole answer. Closing it frees the tail's room.
func (t *tail) after(beginning []byte) io.ReadCloser {
	parts := []io.Reader{bytes.NewReader(bytes.Clone(beginning)), &t.pieces}
	if t.file != nil {
		parts = append(parts, io.NewSectionReader(t.file, 0, t.onDisk))
	}
	return wholeAnswer{io.MultiReader(parts...), t}
}

type wholeAnswer struct {
	io.Reader
	tail *tail
}

func (a wholeAnswer) Close() error {
	a.tail.Reset()
	return nil
}
