package sqlite

import (
	"errors"
	"io"

	"paddock/internal/worker/engine/sqlite/core"
)

// Open returns all that a connection can open: its tenant's pages, a journal, and scratch files.
func (h *host) Open(kind core.FileKind) core.File {
	switch kind {
	case core.MainFile:
		return &h.main
	case core.JournalFile:
		return &h.journal
	}
	return &scratchFile{conn: (*Conn)(h), total: h.on.TempBytes}
}

// mainFile is the database: whatever pages the connection is attached to.
type mainFile struct {
	conn      *Conn
	lock      core.Lock
	reads     uint
	adds      bool  // the transaction has a write other than a DELETE or a DROP
	startSize int64 // when the transaction began to write
	written   int64 // since then; a page may count several times
}

var errDetached = errors.New("the connection has no database")

func (f *mainFile) reading() bool { return f.lock >= core.Shared }
func (f *mainFile) writing() bool { return f.lock >= core.Reserved }

func (f *mainFile) Close() error { return nil }

func (f *mainFile) Lock(lock core.Lock) error {
	on := &f.conn.on
	switch {
	case on.Pages == nil:
		return &core.Error{Code: core.Busy}
	case lock >= core.Reserved && on.Draft == nil:
		return &core.Error{Code: core.ReadOnly}
	case lock >= core.Reserved && !f.writing():
		f.startSize, f.written = on.Pages.Size(), 0
	}
	f.lock = max(f.lock, lock)
	return nil
}

func (f *mainFile) Unlock(lock core.Lock) {
	if f.writing() {
		f.conn.on.Draft.Rollback()
	}
	f.lock = min(f.lock, lock)
}

func (f *mainFile) Committed() {
	if f.writing() {
		f.conn.on.Draft.Commit()
		f.conn.committed = true
	}
}

func (f *mainFile) Size() (int64, error) {
	if f.conn.on.Pages == nil {
		return 0, errDetached
	}
	return f.conn.on.Pages.Size(), nil
}

func (f *mainFile) ReadAt(p []byte, off int64) (int, error) {
	on := &f.conn.on
	if on.Pages == nil {
		return 0, errDetached
	}
	defer f.conn.killSwitch.tighten(f.conn.killSwitch.slacken())
	// count(*) and DROP TABLE read a whole table in one step of SQLite's machine.
	f.reads++
	if f.reads%64 == 0 {
		if err := f.conn.tick(); err != nil {
			return 0, f.conn.abort(err)
		}
	}
	n, err := on.Pages.ReadAt(on.Ctx, p, off)
	if err != nil && err != io.EOF {
		return 0, f.conn.abort(err)
	}
	if on.Watcher != nil {
		on.Watcher.PageRead()
	}
	return n, err
}

func (f *mainFile) WriteAt(p []byte, off int64) (int, error) {
	c := f.conn
	growth := max(0, off+int64(len(p))-f.startSize)
	switch {
	case !f.writing():
		return 0, errDetached
	case c.broken && c.cause != nil: // a short statement reaches its commit before SQLite asks whether to go on
		return 0, c.cause
	case growth > 0 && f.startSize+growth > c.limits.DatabaseBytes && f.adds:
		return 0, c.abort(c.limits.databaseError())
	case growth > 0 && f.startSize+growth > c.limits.deleteBytes():
		return 0, c.abort(c.limits.deleteError())
	case growth+c.journal.size() > c.limits.TransactionBytes:
		return 0, c.abort(c.limits.transactionError("the transaction"))
	}
	defer c.killSwitch.tighten(c.killSwitch.slacken())
	err := c.on.Draft.WriteAt(c.on.Ctx, p, off)
	// Pages from the free list neither grow the file nor enter the journal.
	f.written += int64(len(p))
	if err == nil && f.written > c.limits.TransactionBytes && c.on.Draft.PendingBytes() > c.limits.TransactionBytes {
		err = c.limits.transactionError("the transaction")
	}
	return len(p), c.abort(err)
}

func (f *mainFile) Truncate(size int64) error {
	if !f.writing() {
		return errDetached
	}
	return f.conn.abort(f.conn.on.Draft.Truncate(f.conn.on.Ctx, size))
}

// abort fails the running statement with err, if that isn't nil. We don't rely on how SQLite
// recovers from a failing file: the connection is finished.
func (c *Conn) abort(err error) error {
	if err != nil {
		c.broken = true
	}
	return c.fail(err)
}
