package ledger

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	refLength = 32
	ownerEnd  = 13 // a ref is the owner, then the Book that made it, then a sequence number
	prefixEnd = 22
)

// A Fate is what a client was told about a posting.
type Fate uint8

// The fates. A posting that is still waiting for its answer is Unknown.
const (
	Acknowledged Fate = iota // must be in the books once
	Refused                  // must not be in the books
	Unknown                  // may be in the books once
)

// A Book makes one tenant's postings, and remembers what became of them. It takes no memory for
// one that was acknowledged. It is safe for concurrent use.
type Book struct {
	prefix  string
	history int64

	mu     sync.Mutex
	next   uint32
	others map[uint32]Fate     // those that were not acknowledged
	flows  *[Accounts + 1]flow // nil until [Book.Resume]
}

// NewBook returns a Book for the tenant with the given number, which no other tenant may share.
// The audit skips the first history entries, which must have come from [History].
func NewBook(number int, history int64) *Book {
	return &Book{prefix: fmt.Sprintf("%012d-%08x-", number, rand.Uint32()), history: history}
}

// Next returns a new posting. Pass it to Settle once it is answered.
func (b *Book) Next() Posting {
	b.mu.Lock()
	defer b.mu.Unlock()
	seq := b.next
	b.next++
	if b.others == nil {
		b.others = map[uint32]Fate{}
	}
	b.others[seq] = Unknown

	ref := string(appendPadded([]byte(b.prefix), uint64(seq), 10, refLength-prefixEnd))
	p := Posting{Ref: ref, Memo: memo(ref), PostedAt: time.Now().Unix(), seq: seq}
	p.Debit, p.Credit, p.Amount = transfer(ref)
	b.noteSent(&p)
	return p
}

// Settle records a posting's fate.
func (b *Book) Settle(p Posting, fate Fate) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if fate == Acknowledged {
		delete(b.others, p.seq)
		b.noteAcknowledged(p)
	} else {
		b.others[p.seq] = fate
	}
	if fate == Refused {
		b.move(p, func(f *flow) *sums { return &f.refused })
	}
}
