package pace

import "sync/atomic"

// A count is the work that is under way at a gate, in two generations. When a third begins, what is left of the first
// stops counting. It is one word, so that work enters and leaves with no lock or clock.
type count struct{ word atomic.Uint64 }

// generations is a count's word, unpacked.
type generations struct {
	number     uint32 // of the young one
	young, old int
	overtaken  bool // work of the young one has been served
}

const (
	fieldBits = 21
	fieldMask = 1<<fieldBits - 1
)

func unpack(word uint64) generations {
	return generations{uint32(word >> (2 * fieldBits) & fieldMask), int(word & fieldMask), int(word >> fieldBits & fieldMask), word>>63 != 0}
}

func (c *count) load() generations { return unpack(c.word.Load()) }

func (g generations) total() int { return g.young + g.old }

// enter counts one more, unless there are limit already.
func (c *count) enter(limit int) (after generations, entered bool) {
	for {
		word := c.word.Load()
		if unpack(word).total() >= limit {
			return after, false
		}
		if c.word.CompareAndSwap(word, word+1) {
			return unpack(word + 1), true
		}
	}
}

// leave ends work that entered in a generation.
func (c *count) leave(number uint32, served bool) {
	for {
		word := c.word.Load()
		next := word
		switch g := unpack(word); {
		case number == g.number && g.young > 0:
			if next--; served {
				next |= 1 << 63
			}
		case (number+1)&fieldMask == g.number && g.old > 0:
			next -= 1 << fieldBits
		}
		if c.word.CompareAndSwap(word, next) {
			return
		}
	}
}

// age begins a generation.
func (c *count) age() {
	for {
		word := c.word.Load()
		g := unpack(word)
		if c.word.CompareAndSwap(word, uint64((g.number+1)&fieldMask)<<(2*fieldBits)|uint64(g.young)<<fieldBits) {
			return
		}
	}
}
