package sqlite

import (
	"errors"
	"io"
	"strconv"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// A fileSystem is all that one connection can open: its tenant's pages, a journal, and scratch
// files. It ignores names, so no name leads anywhere else.
type fileSystem struct {
	name    string
	conn    *Conn
	main    mainFile
	journal scratchFile

	tempDir string
}

var mounts atomic.Uint64

// mount gives each connection a VFS of its own, since nothing else tells whose a scratch file is.
func mount(c *Conn, tempDir string) *fileSystem {
	fs := &fileSystem{name: "paddock" + strconv.FormatUint(mounts.Add(1), 36), conn: c, tempDir: tempDir}
	fs.main.conn, fs.journal.fs = c, fs
	vfs.Register(fs.name, fs)
	return fs
}

func (fs *fileSystem) unmount() { vfs.Unregister(fs.name) }

func (fs *fileSystem) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	switch {
	case name == "":
		return &scratchFile{fs: fs, total: fs.conn.on.TempBytes}, flags, nil
	case flags&vfs.OPEN_MAIN_DB != 0 && fs.conn.db == nil:
		return &fs.main, flags, nil
	case flags&vfs.OPEN_MAIN_JOURNAL != 0:
		return &fs.journal, flags, nil
	}
	return nil, flags, sqlite3.CANTOPEN
}

func (*fileSystem) Delete(string, bool) error                   { return nil }
func (*fileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (*fileSystem) FullPathname(name string) (string, error)    { return name, nil }

// volatile has the methods of a file that no crash can leave behind.
type volatile struct{}

func (volatile) Sync(vfs.SyncFlag) error { return nil }
func (volatile) SectorSize() int         { return 512 }

// CheckReservedLock says yes, so that SQLite never takes its open journal for a crashed writer's.
func (volatile) CheckReservedLock() (bool, error) { return true, nil }

// DeviceCharacteristics lets SQLite keep the journal open between transactions. It must not claim
// atomic batches, with which SQLite stops counting changes in the header.
func (volatile) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_UNDELETABLE_WHEN_OPEN | vfs.IOCAP_POWERSAFE_OVERWRITE | vfs.IOCAP_SAFE_APPEND |
		vfs.IOCAP_SEQUENTIAL | vfs.IOCAP_SUBPAGE_READ
}

// mainFile is the database: whatever pages the connection is attached to.
type mainFile struct {
	volatile
	conn      *Conn
	lock      vfs.LockLevel
	reads     uint
	startSize int64 // when the transaction began to write
	written   int64 // since then; a page may count several times
}

var errDetached = errors.New("the connection has no database")

func (f *mainFile) reading() bool { return f.lock >= vfs.LOCK_SHARED }
func (f *mainFile) writing() bool { return f.lock >= vfs.LOCK_RESERVED }

func (f *mainFile) Close() error { return nil }

func (f *mainFile) Lock(lock vfs.LockLevel) error {
	on := &f.conn.on
	switch {
	case on.Pages == nil:
		return sqlite3.BUSY
	case lock >= vfs.LOCK_RESERVED && on.Draft == nil:
		return sqlite3.READONLY
	case lock >= vfs.LOCK_RESERVED && !f.writing():
		f.startSize, f.written = on.Pages.Size(), 0
	}
	f.lock = max(f.lock, lock)
	return nil
}

func (f *mainFile) Unlock(lock vfs.LockLevel) error {
	if f.writing() {
		f.conn.on.Draft.Rollback()
	}
	f.lock = min(f.lock, lock)
	return nil
}

func (f *mainFile) CommitPhaseTwo() error {
	if f.writing() {
		f.conn.on.Draft.Commit()
		f.conn.committed = true
	}
	return nil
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
	defer f.conn.leash.tighten(f.conn.leash.slacken())
	// count(*) and DROP TABLE read a whole table in one step of SQLite's machine.
	if f.reads++; f.reads%64 == 0 {
		if err := f.conn.tick(); err != nil {
			return 0, f.conn.abort(err)
		}
	}
	n, err := on.Pages.ReadAt(on.Ctx, p, off)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, f.conn.abort(err)
	}
	return n, err
}

func (f *mainFile) WriteAt(p []byte, off int64) (int, error) {
	c := f.conn
	growth := max(0, off+int64(len(p))-f.startSize)
	switch {
	case !f.writing():
		return 0, errDetached
	case growth > 0 && f.startSize+growth > c.limits.DatabaseBytes:
		return 0, c.abort(c.limits.databaseError())
	case growth+c.fs.journal.size() > c.limits.TransactionBytes:
		return 0, c.abort(c.limits.transactionError("the transaction"))
	}
	defer c.leash.tighten(c.leash.slacken())
	err := c.on.Draft.WriteAt(c.on.Ctx, p, off)
	// Pages from the free list neither grow the file nor enter the journal.
	if f.written += int64(len(p)); err == nil && f.written > c.limits.TransactionBytes && c.on.Draft.PendingBytes() > c.limits.TransactionBytes {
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
