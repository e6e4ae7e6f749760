package core

import (
	_ "embed"
	"encoding/binary"
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"paddock/internal/worker/pages/sqlitefile"
)

// A machine is one instance of SQLite, with a memory of its own. Its generated methods are SQLite's
// functions, whose pointers are offsets into that memory:
//
//	0          nothing
//	dataAt     constants and globals, then the first piece of the heap
//	stackAt    the stack, which grows down from heapAt
//	heapAt     the rest of the heap, which grows up
//	above that addresses that fault, as far as any pointer can reach
type machine struct {
	base         unsafe.Pointer // of memory, which never moves
	memory       []byte         // its capacity is all that is reserved
	accessible   int64          // of those bytes: more than its length, if it was a spare
	stackPointer int32
	stackMark    int32 // the stack has never been below this
	table        []any // what function pointers index

	host   Host
	db     int32 // the connection
	files  []File
	habits sqlitefile.Habits
	stamp  uint32
	doubts Doubts

	catalog   *Catalog  // of the current database; nil if SQLite reads the schema itself
	parses    []*parse  // by slot, with gaps. The first is the database's own
	parsed    *parse    // the one that SQLite has
	treeBytes int64     // of the objects in all of them
	compiled  *compiled // nil unless a shared statement is being prepared

	nested         int  // calls by virtual tables that are under way, and may prepare a statement; see also learnColumns and preparePlainly
	inSchemas      int  // triggers and foreign keys that are being compiled, which are no part of the sender's statement
	imposesReplace bool // the sender's OR REPLACE holds in the trigger that is being compiled, whatever that says
	dropping       bool // see emptyDropped
	actions        keyActions
	counts         unknownCounts
	decimals       decimalRules
	likeRules      int32      // see SetCaseSensitiveLike
	lastSequence   int64      // see newRowID
	windowSkip     windowSkip // see stepWindow
	hidesSubtypes  bool       // see codeArguments
	typingWalker   int32      // see addTypes
	mergedNames    int32      // see mergedColumns
	rangeStart     int32      // see beginRange
	spelling       bool       // see readDefault
	update         update     // see generateForUpdate

	quick  quickBlocks
	django djangoCalls
}

const (
	wasmPage = 64 << 10

	heapAt = stackAt + 16*wasmPage

	// stackReserve is kept free for the frame that finds the stack full, and for those of extensions,
	// which don't check.
	stackReserve = 2 * wasmPage

	// MaxMemory is how far a connection's memory can grow.
	MaxMemory = 1 << 30
	// reach covers every address that the generated code can form: 32 bits, plus a constant below
	// 2^20, plus the size of the value. So it needs no checks of its own.
	reach = 1<<32 + 1<<21
)

//go:embed sqlite3.dat
var initialData string

// ErrTooDeep is what a call panics with when SQLite's stack is full.
var ErrTooDeep = errors.New("SQLite's stack is full")

func (m *machine) start() error {
	reserved, err := reserve()
	if err != nil {
		return err
	}
	m.base, m.memory, m.accessible = unsafe.Pointer(unsafe.SliceData(reserved)), reserved[:0], int64(len(reserved))
	if m.grow(heapAt/wasmPage) < 0 {
		m.stop(false)
		return errors.New("the system has no memory for SQLite")
	}
	copy(m.memory[dataAt:], initialData)
	m.stackPointer, m.stackMark, m.table = heapAt, heapAt, m.functionTable()
	m.___wasm_init_memory()
	m.X_initialize()
	return nil
}

func (m *machine) stop(sound bool) {
	if !sound || !spare(m.memory[:m.accessible]) {
		_ = unix.Munmap(m.memory[:cap(m.memory)]) // fails only for a range that isn't mapped
	}
	*m = machine{} // so that a late call fails on nil, and reaches no other connection's memory
}

// grow adds to the memory, and returns how many pages it had, or -1.
func (m *machine) grow(pages int64) int64 {
	old := int64(len(m.memory))
	size := old + pages*wasmPage
	if old > 0 && pages > 0 && size <= MaxMemory && !m.host.Grow(size-old) {
		panic(ErrNoMemory) // SQLite would go on without some of what it asks for
	}
	if size > MaxMemory || size > m.accessible && unix.Mprotect(m.memory[old:size], unix.PROT_READ|unix.PROT_WRITE) != nil {
		return -1
	}
	m.memory, m.accessible = m.memory[:size], max(m.accessible, size)
	if old > 0 {
		populate(m.memory[old:])
	}
	return old / wasmPage
}

// populate has the kernel provide the memory for a large value now. SQLite will fill that in one call,
// which Go can't interrupt, and which its page faults would make ten to fifty times as long.
func populate(memory []byte) {
	const step = 256 << 10 // for which the process's mappings are locked
	for ; len(memory) >= step; memory = memory[step:] {
		_ = unix.Madvise(memory[:step], unix.MADV_POPULATE_WRITE) // without it, the faults come later
	}
}

// enter returns the stack pointer to a function that needs a frame.
func (m *machine) enter() int32 {
	if m.stackPointer < m.stackMark {
		m.lowerMark()
	}
	return m.stackPointer
}

//go:noinline
func (m *machine) lowerMark() {
	if m.stackPointer < stackAt+stackReserve {
		panic(ErrTooDeep)
	}
	m.stackMark = max(m.stackPointer-wasmPage/4, stackAt+stackReserve)
}

const pushBytes = 64

// push takes pushBytes of zeros from the stack, until pop is called.
func (m *machine) push() int32 {
	m.stackPointer = m.enter() - pushBytes
	clear(m.bytes(m.stackPointer, pushBytes))
	return m.stackPointer
}

func (m *machine) pop() { m.stackPointer += pushBytes }

func (m *machine) bytes(at, size int32) []byte {
	return m.memory[uint32(at):len(m.memory)][:uint32(size):uint32(size)]
}

func (m *machine) get16(at int32) uint16    { return binary.LittleEndian.Uint16(m.memory[uint32(at):]) }
func (m *machine) set16(at int32, v uint16) { binary.LittleEndian.PutUint16(m.memory[uint32(at):], v) }
func (m *machine) get32(at int32) int32 {
	return int32(binary.LittleEndian.Uint32(m.memory[uint32(at):]))
}
func (m *machine) get64(at int32) int64 {
	return int64(binary.LittleEndian.Uint64(m.memory[uint32(at):]))
}
func (m *machine) set32(at, v int32) { binary.LittleEndian.PutUint32(m.memory[uint32(at):], uint32(v)) }
func (m *machine) set64(at int32, v int64) {
	binary.LittleEndian.PutUint64(m.memory[uint32(at):], uint64(v))
}

// peekString returns the C string at a place, without copying it. Null is the empty string.
func (m *machine) peekString(at int32) string {
	if at == 0 {
		return ""
	}
	return unsafe.String(&m.memory[uint32(at)], m._strlen(at))
}

// ErrNoMemory is what a call panics with when SQLite's heap has no room for its arguments.
var ErrNoMemory = errors.New("SQLite's heap is full")

// allocate returns room on SQLite's heap, for Xsqlite3_free to free.
func (m *machine) allocate(size int) int32 {
	at := m.Xsqlite3_malloc64(int64(size))
	if at == 0 {
		panic(ErrNoMemory)
	}
	return at
}

func (m *machine) allocateZeros(size int) int32 {
	at := m.allocate(size)
	clear(m.bytes(at, int32(size)))
	return at
}

// newString copies text to the heap, as a C string.
func (m *machine) newString(text string) int32 {
	at := m.allocate(len(text) + 1)
	room := m.bytes(at, int32(len(text)+1))
	room[copy(room, text)] = 0
	return at
}

func borrow(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }
