package core

// SQLite's own quick allocator serves only some of its needs. For the rest, such as a text argument or a transaction's
// set of pages, the heap splits and merges blocks that lie all over a memory which is seldom in the CPU's cache.
// So a few small blocks of each size are kept as they are, and the last to be freed is the next to be used.

const (
	blockHeader = 4  // before each block's bytes: its whole size, and flags
	blockUnit   = 16 // of that size
	maxQuick    = 768
	quickOfEach = 4
)

// quickBlocks are by their size in units.
type quickBlocks [maxQuick/blockUnit + 1]struct {
	count  int32
	blocks [quickOfEach]int32
}

func (m *machine) malloc(size int32) int32 {
	if size > 0 && size <= maxQuick-blockHeader {
		if q := &m.quick[(size+blockHeader+blockUnit-1)/blockUnit]; q.count > 0 {
			q.count--
			return q.blocks[q.count]
		}
	}
	return m._malloc(size)
}

func (m *machine) free(at int32) {
	if size := m._sqlite3MemSize(at); size > 0 && size <= maxQuick-blockHeader {
		if q := &m.quick[(size+blockHeader)/blockUnit]; q.count < quickOfEach { // rounded down, so it is large enough whatever the heap's units are
			q.blocks[q.count] = at
			q.count++
			return
		}
	}
	m._free(at)
}
