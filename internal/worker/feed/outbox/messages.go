package outbox

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// MaxParts is the most processes that can share one backup.
const MaxParts = 256

// A Share is one of so many equal ranges of the names' hashes. Part counts from 0.
type Share struct {
	Part  int `json:"part"`
	Parts int `json:"parts"`
}

// Hash is what puts a name in a share. Backups store its results.
func Hash(name string) uint64 { return xxh3.HashString(name) }

// Covers says whether a hash is in the share.
func (s Share) Covers(hash uint64) bool {
	part, _ := bits.Mul64(hash, uint64(s.Parts))
	return part == uint64(s.Part)
}

// Has says whether a name is in the share.
func (s Share) Has(name string) bool { return s.Covers(Hash(name)) }

// Bounds returns the share's first hash, and the first of the next share.
func (s Share) Bounds() (first, next uint64) {
	start := func(part int) uint64 {
		hash, _ := bits.Div64(uint64(part%s.Parts), uint64(s.Parts-1), uint64(s.Parts))
		return hash
	}
	return start(s.Part), start(s.Part + 1)
}

// Overlaps says whether any hash is in both shares.
func (s Share) Overlaps(o Share) bool {
	own, _ := s.Bounds()
	other, _ := o.Bounds()
	return s.Covers(other) || o.Covers(own)
}

// Valid says whether there is such a share.
func (s Share) Valid() bool { return s.Part >= 0 && s.Part < s.Parts && s.Parts <= MaxParts }

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Part+1, s.Parts) }

// A Question asks a worker for a page of news. It may be repeated until the next is asked.
type Question struct {
	Follower string
	Share
	Box  uint64 // as in the last page, or 0 to open a new one
	Page uint64 // how many the follower has had from that box
}

// A Page is some of a worker's news. The pages up to one without More have all that happened there before the first of them was asked for.
type Page struct {
	Box  uint64 // 0 if the worker no longer has it, so that news has been lost
	More bool
	// Busy is for how long the worker had been publishing a head that it has yet to tell of. Storage may have had it that early.
	Busy  time.Duration
	Items []Item
}

// An Item is news of one tenant or template.
type Item struct {
	Name    string
	Head    lease.Head
	End     lease.Pos // of its log
	Records [][]byte  // committed ones, which end at End. There may be a gap before them
	// Open says that the worker wrote it under the head's lease, and will tell of all that it appends after End.
	Open bool
	// Doubt says that records were appended which may or may not be committed.
	Doubt bool
}

const messageFormat = 1

// Encode returns the question as [Outbox.Answer] takes it.
func (q Question) Encode() []byte {
	b := wire.Int(wire.Int(wire.Bytes([]byte{messageFormat}, q.Follower), q.Part), q.Parts)
	return wire.Uint(wire.Fixed(b, q.Box), q.Page)
}

func readQuestion(b []byte) (Question, error) {
	r := wire.NewReader(b)
	r.Version("a backup's question", messageFormat)
	q := Question{Follower: r.Text(), Share: Share{int(r.Int()), int(r.Int())}, Box: r.Fixed(), Page: r.Uint()}
	if !q.Valid() {
		r.Fail(wire.ErrMalformed)
	}
	return q, r.Close()
}

func beginPage(size int, box uint64, more bool, busy time.Duration) []byte {
	return wire.Int(wire.Bool(wire.Fixed(append(make([]byte, 0, size), messageFormat), box), more), busy)
}

func (i *Item) append(b []byte) []byte {
	b = wire.Fixed(wire.Uint(i.Head.Append(wire.Bytes(b, i.Name)), i.End.TXID), i.End.Sum)
	b = wire.Len(wire.Bool(wire.Bool(b, i.Open), i.Doubt), len(i.Records))
	for _, record := range i.Records {
		b = wire.Bytes(b, record)
	}
	return b
}

// ReadPage decodes what [Outbox.Answer] returned. Its records point into b.
func ReadPage(b []byte) (Page, error) {
	r := wire.NewReader(b)
	r.Version("a worker's news for a backup", messageFormat)
	p := Page{Box: r.Fixed(), More: r.Bool(), Busy: time.Duration(r.Int())}
	for r.More() && r.Err() == nil {
		i := Item{Name: r.Text(), Head: lease.ReadHead(r), End: lease.Pos{TXID: lease.TXID(r.Uint()), Sum: r.Fixed()}, Open: r.Bool(), Doubt: r.Bool()}
		for range r.Len() {
			i.Records = append(i.Records, r.Bytes())
		}
		p.Items = append(p.Items, i)
	}
	return p, r.Close()
}
