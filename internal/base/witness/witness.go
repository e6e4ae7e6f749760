// Package witness keeps how far a disk has come in a page of memory that outlives the process, but not the boot (P1, P4).
// No copy of a disk has that page, so it tells the disk from its copies.
package witness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/base/backoff"
	"paddock/internal/base/olddisk"
)

const (
	// A witness is a position, as three numbers of eight bytes in the machine's order. Another layout needs another suffix.
	// A seal follows, which release 0.4.0 neither reads nor writes.
	size, countAt, sealAt = 40, 16, 24
	suffix                = ".1"

	// A node that is killed and never returns leaves its page behind. So a host keeps only so many, beside those in use.
	maxKept = 1024
)

// Lacking says what it means for a node to have no witness.
const Lacking = "after a crash this node will count only once all its peers answer, since it has no memory in which to keep a proof of its disk"

// Folder is where this user's nodes keep their witnesses.
var Folder = fmt.Sprintf("/dev/shm/paddock-%d", os.Getuid())

// whileDying waits for a process that was killed. The kernel drops its locks one by one, so the next may have its directory already.
var whileDying = backoff.Policy{First: time.Millisecond, Last: 50 * time.Millisecond}.Within(time.Second)

// A File is a witness that this process has locked. A nil File is a witness that remembers nothing.
type File struct {
	file  *os.File
	count *atomic.Uint64 // in the mapped page
	seal  *seal          // likewise
	found olddisk.Position
}

// A seal has the time at which a start last wrote to the file. Nobody can put a copy back without changing that time, while stores to the page leave it.
type seal struct {
	start   atomic.Uint64
	changed atomic.Int64
}

func (w *File) changed() (int64, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(w.file.Fd()), &stat)
	return stat.Ctim.Nano(), err
}

// Open locks the witness of a node's directory, and makes it if there is none. If it fails, the node can run without one.
func Open(node string, directory uint64) (*File, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err = cmp.Or(err, prepare(Folder)); err != nil {
		return nil, err
	}
	path := filepath.Join(Folder, fmt.Sprintf("%s-%016x-%s%s", node, directory, bytes.TrimSpace(boot), suffix))
	var file *os.File
	for range whileDying.Tries(context.Background()) {
		if file, err = lock(path, os.O_CREATE); !errors.Is(err, unix.EWOULDBLOCK) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	sweep(Folder, maxKept)
	w := &File{file: file}
	if err := w.load(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	held.Store(w, nil)
	return w, nil
}

var held sync.Map // of *File

// EraseAll is for a process that has been put back to a snapshot, along with its witnesses.
func EraseAll() (err error) {
	for w := range held.Range {
		err = errors.Join(err, w.(*File).Erase())
	}
	return err
}

// prepare makes sure that the folder is in memory, and that no other user can have written there.
func prepare(folder string) error {
	var stat unix.Stat_t
	var system unix.Statfs_t
	switch err := cmp.Or(os.MkdirAll(folder, 0o700), unix.Lstat(folder, &stat), unix.Statfs(folder, &system)); {
	case err != nil:
		return err
	case system.Type != unix.TMPFS_MAGIC:
		return fmt.Errorf("%s is not on a tmpfs", folder)
	case int(stat.Uid) != os.Getuid() || stat.Mode&0o022 != 0:
		return fmt.Errorf("another user can write to %s", folder)
	}
	return nil
}

func lock(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a process on a copy of this directory holds %s: %w", path, err), file.Close())
	}
	return file, nil
}

func (w *File) load() error {
	content, err := io.ReadAll(w.file)
	if err == nil && len(content) < size {
		_, err = w.file.Write(make([]byte, size-len(content))) // a write fails if memory is short, where a store to the page would end the process
	}
	if err = cmp.Or(err, binary.Read(io.NewSectionReader(w.file, 0, size), binary.NativeEndian, &w.found)); err != nil {
		return err
	}
	// A mapping would keep the lock until the process's memory is freed, which can be long after its death. So the file is opened again.
	again, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", w.file.Fd()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer again.Close()
	page, err := unix.Mmap(int(again.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	w.count = (*atomic.Uint64)(unsafe.Pointer(&page[countAt]))
	w.seal = (*seal)(unsafe.Pointer(&page[sealAt]))
	runtime.AddCleanup(w, func(page []byte) { _ = unix.Munmap(page) }, page)
	changed, err := w.changed()
	if start := w.seal.start.Load(); start != 0 && start == w.found.Start && changed != w.seal.changed.Load() {
		w.found = olddisk.Position{}
		_, err = w.file.WriteAt(make([]byte, size), 0)
	}
	return err
}

// sweep removes the oldest witnesses that no process holds. One that it misses only takes a page.
func sweep(folder string, keep int) {
	entries, _ := os.ReadDir(folder)
	if len(entries) <= keep {
		return
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range files[min(keep, len(files)):] {
		if file, err := lock(filepath.Join(folder, info.Name()), 0); err == nil {
			_ = errors.Join(os.Remove(file.Name()), file.Close())
		}
	}
}

// Found returns what the last process left.
func (w *File) Found() olddisk.Position {
	if w == nil {
		return olddisk.Position{}
	}
	return w.found
}

// Set replaces the whole position, in one system call, which no crash can tear.
func (w *File) Set(p olddisk.Position) error {
	if w == nil {
		return nil
	}
	w.seal.start.Store(0) // so that a crash in between leaves the witness good
	if err := binary.Write(io.NewOffsetWriter(w.file, 0), binary.NativeEndian, p); err != nil {
		return err
	}
	changed, err := w.changed()
	w.seal.changed.Store(changed)
	w.seal.start.Store(p.Start)
	runtime.KeepAlive(w)
	return err
}

// Raise moves the count on, unless it is further already. It makes no system call, and is safe for concurrent use.
func (w *File) Raise(count uint64) {
	if w == nil {
		return
	}
	for old := w.count.Load(); old < count && !w.count.CompareAndSwap(old, count); {
		old = w.count.Load()
	}
	runtime.KeepAlive(w)
}

// Erase leaves the next process no witness.
func (w *File) Erase() error {
	if w == nil {
		return nil
	}
	return os.RemoveAll(w.file.Name())
}

// Close lets the next process read the witness. No call may follow it, unless the witness was erased.
func (w *File) Close() error {
	if w == nil {
		return nil
	}
	held.Delete(w)
	return w.file.Close()
}
