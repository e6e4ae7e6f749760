package core

import (
	"errors"
	"io"
	"slices"
)

// A FileKind says what SQLite wants a file for. It gets no say by name.
type FileKind uint8

// The kinds.
const (
	MainFile    FileKind = iota // opened once, with the connection
	JournalFile                 // the main file's
	ScratchFile                 // a sort, a statement's journal or a temporary database
)

// A File is what SQLite reads and writes. No crash can leave one behind, so there is nothing to sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Lock raises the lock. Its error may be an *Error with the code Busy or ReadOnly.
	Lock(Lock) error
	// Unlock lowers it.
	Unlock(Lock)
	// Committed says that a transaction's writes are complete.
	Committed()
}

// A Lock is a level of https://sqlite.org/lockingv3.html.
type Lock int32

// The levels that matter here.
const (
	Unlocked Lock = iota
	Shared
	Reserved
)

// fileIndex is where SQLite's file keeps its index in m.files.
const fileIndex = 4

func (m *machine) file(at int32) File { return m.files[m.get32(at+fileIndex)] }

func (m *machine) openFile(_, name, at, flags, outFlags, _ int32) int32 {
	const mainDatabase, mainJournal = 0x100, 0x800
	var f File
	switch {
	case m.peekString(name) == "":
		f = m.host.Open(ScratchFile)
	case flags&mainDatabase != 0 && m.db == 0:
		f = m.host.Open(MainFile)
	case flags&mainJournal != 0:
		f = m.host.Open(JournalFile)
	default:
		return cantOpen
	}
	index := slices.Index(m.files, nil)
	if index < 0 {
		index, m.files = len(m.files), append(m.files, nil)
	}
	m.files[index] = f
	m.set32(at+fileIndex, int32(index))
	if outFlags != 0 {
		m.set32(outFlags, flags)
	}
	return ok
}

func (m *machine) closeFile(at int32) int32 {
	f := m.file(at)
	m.files[m.get32(at+fileIndex)] = nil
	return codeOf(f.Close())
}

func codeOf(err error) int32 {
	if err == nil {
		return ok
	}
	if own, is := errors.AsType[*Error](err); is {
		return int32(own.Code)
	}
	return ioError
}

func (m *machine) readFile(at, buffer, size int32, offset int64) int32 {
	const shortRead = ioError | 2<<8
	p := m.bytes(buffer, size)
	n, err := m.file(at).ReadAt(p, offset)
	switch {
	case n == len(p):
		return ok
	case err == io.EOF:
		clear(p[n:])
		return shortRead
	}
	return ioError
}

func (m *machine) writeFile(at, buffer, size int32, offset int64) int32 {
	_, err := m.file(at).WriteAt(m.bytes(buffer, size), offset)
	return codeOf(err)
}

func (m *machine) truncateFile(at int32, size int64) int32 { return codeOf(m.file(at).Truncate(size)) }

func (m *machine) fileSize(at, out int32) int32 {
	size, err := m.file(at).Size()
	m.set64(out, size)
	return codeOf(err)
}

func (m *machine) lockFile(at, level int32) int32 { return codeOf(m.file(at).Lock(Lock(level))) }

func (m *machine) unlockFile(at, level int32) int32 {
	m.file(at).Unlock(Lock(level))
	return ok
}

func (m *machine) controlFile(at, op, _ int32) int32 {
	const commitPhaseTwo = 22
	if op != commitPhaseTwo {
		return notFound
	}
	m.file(at).Committed()
	return ok
}

// checkReservedLock says yes, so that SQLite never takes its open journal for a crashed writer's.
func (m *machine) checkReservedLock(_, out int32) int32 {
	m.set32(out, 1)
	return ok
}

// deviceCharacteristics lets SQLite keep the journal open between transactions. It must not claim
// atomic batches, with which SQLite stops counting changes in the header.
func (*machine) deviceCharacteristics(int32) int32 {
	const safeAppend, sequential, undeletableWhenOpen, powersafeOverwrite, subpageRead = 0x200, 0x400, 0x800, 0x1000, 0x8000
	return safeAppend | sequential | undeletableWhenOpen | powersafeOverwrite | subpageRead
}

// access says that no file exists.
func (m *machine) access(_, _, _, out int32) int32 {
	m.set32(out, 0)
	return ok
}

func (m *machine) fullPathname(_, name, size, out int32) int32 {
	length := m._strlen(name) + 1
	if length > size {
		return cantOpen
	}
	copy(m.bytes(out, length), m.bytes(name, length))
	return ok
}

func (*machine) findVFS(int32) int32            { return 0 } // there is only the default
func (*machine) deleteFile(_, _, _ int32) int32 { return ok }
func (*machine) syncFile(_, _ int32) int32      { return ok }
func (*machine) sectorSize(int32) int32         { return 512 }
