package ledger

import (
	"fmt"
	"strings"
)

// A flow is what postings have brought to one account and taken from it.
type flow struct {
	opening                     int64
	sent, acknowledged, refused sums
	latest                      line // of the acknowledged ones, that which follows the most
}

// A line is a posting's part in one account. It lies after so many others, since they were acknowledged before it was made.
type line struct {
	ref     string
	follows int64
}

// sums only grow, so that two moments can be compared.
type sums struct{ in, out, lines int64 }

func (s *sums) add(amount int64) {
	s.lines++
	s.in += max(amount, 0)
	s.out += max(-amount, 0)
}

// Resume lets the book check reads. It takes the ledger's balances, in the order of their accounts, and
// a number for the run that no earlier run on this ledger had. Call it before the first posting.
func (b *Book) Resume(run uint32, balances [Accounts]int64) {
	b.prefix, b.flows = fmt.Sprintf("%s%08x-", b.prefix[:ownerEnd], run), new([Accounts + 1]flow)
	for i, balance := range balances {
		b.flows[i+1].opening = balance
	}
}

func (b *Book) move(p Posting, which func(*flow) *sums) {
	if b.flows != nil {
		which(&b.flows[p.Debit]).add(p.Amount)
		which(&b.flows[p.Credit]).add(-p.Amount)
	}
}

func (b *Book) noteSent(p *Posting) {
	b.move(*p, func(f *flow) *sums { return &f.sent })
	if b.flows != nil {
		p.follows = [2]int64{b.flows[p.Debit].acknowledged.lines, b.flows[p.Credit].acknowledged.lines}
	}
}

func (b *Book) noteAcknowledged(p Posting) {
	b.move(p, func(f *flow) *sums { return &f.acknowledged })
	for i, account := range [2]int64{p.Debit, p.Credit} {
		if b.flows != nil && p.follows[i] >= b.flows[account].latest.follows {
			b.flows[account].latest = line{p.Ref, p.follows[i]}
		}
	}
}

// A Reading is a read of one account that is under way.
type Reading struct {
	book         *Book
	account      int64
	acknowledged sums // before it was sent
	latest       line // likewise
}

// Read notes that a read of the account is about to be sent.
func (b *Book) Read(account int64) Reading {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Reading{b, account, b.flows[account].acknowledged, b.flows[account].latest}
}

// Bounds returns what the read may answer by now. It must show every posting that was acknowledged before it
// was sent, and may show the others that weren't refused. If there are none of those, the bounds are equal.
func (r Reading) Bounds() (least, most int64) {
	r.book.mu.Lock()
	defer r.book.mu.Unlock()
	f := r.book.flows[r.account]
	return f.opening + r.acknowledged.in - (f.sent.out - f.refused.out), f.opening - r.acknowledged.out + (f.sent.in - f.refused.in)
}

// MustList returns the ref of a posting that the account's last n lines must include by now: the latest that was
// acknowledged before the read was sent. It returns "" if there is none, or if n others may lie after it.
func (r Reading) MustList(n int) string {
	r.book.mu.Lock()
	defer r.book.mu.Unlock()
	if f := &r.book.flows[r.account]; f.sent.lines-f.refused.lines-r.latest.follows > int64(n) {
		return ""
	}
	return r.latest.ref
}

// HasLine says whether a line of an account can be in the ledger, with the ref and memo of its entry. A line
// of the history passes with any amount.
func (b *Book) HasLine(account, entry int64, ref, text string, amount int64) bool {
	if entry <= b.history {
		return strings.HasPrefix(ref, "history-")
	}
	debit, credit, moved := transfer(ref)
	return strings.HasPrefix(ref, b.prefix[:ownerEnd]) && text == memo(ref) &&
		(account == debit && amount == moved || account == credit && amount == -moved)
}
