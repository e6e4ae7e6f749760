package admit

import (
	"cmp"
	"slices"
)

// maxWaiting bounds the claims that wait for a pool. The places are shared as the bytes are.
const maxWaiting = 4096

// A ledger says who gets a pool's bytes. A tenant may never hold more than it leaves free. So one
// tenant gets at most half, n greedy ones leave 1/(n+1), and a small claim fits where a large one waits.
//
// One claim at a time is outside that rule, and outside the count. That lets a claim of any size
// through in its turn, and claims that wait to grow can't wait for each other for ever.
type ledger struct {
	size, used int64
	tenants    map[string]account // only those that hold or wait
	overdraft  *Claim
	waiting    []*Claim // oldest first
}

type account struct {
	held    int64
	waiting int
}

func (l *ledger) adjust(tenant string, bytes int64, waiting int) {
	a := l.tenants[tenant]
	a.held, a.waiting, l.used = a.held+bytes, a.waiting+waiting, l.used+bytes
	if a == (account{}) {
		delete(l.tenants, tenant)
	} else {
		l.tenants[tenant] = a
	}
}

// fits says whether the tenant may have so many more bytes.
func (l *ledger) fits(tenant string, more int64) bool {
	return l.tenants[tenant].held+more <= l.size-l.used-more
}

// set gives c so many bytes in all, whatever the rule says.
func (l *ledger) set(c *Claim, bytes int64) {
	if c != l.overdraft {
		l.adjust(c.tenant, bytes-c.bytes, 0)
	} else if bytes == 0 {
		l.overdraft = nil
	}
	c.bytes = bytes
}

// grow gives c so many bytes in all, if the rule allows it.
func (l *ledger) grow(c *Claim, bytes int64) bool {
	switch {
	case c == l.overdraft, l.fits(c.tenant, bytes-c.bytes):
	case l.overdraft == nil && (len(l.waiting) == 0 || c.age <= l.waiting[0].age):
		l.set(c, 0)
		l.overdraft = c
	default:
		return false
	}
	l.set(c, bytes)
	return true
}

// enqueue has c wait for so many bytes in all, unless too many wait.
func (l *ledger) enqueue(c *Claim, bytes int64) bool {
	if l.tenants[c.tenant].waiting >= maxWaiting-len(l.waiting) {
		return false
	}
	at, _ := slices.BinarySearchFunc(l.waiting, c, func(a, b *Claim) int { return cmp.Compare(a.age, b.age) })
	c.wanted, l.waiting = bytes, slices.Insert(l.waiting, at, c)
	l.adjust(c.tenant, 0, 1)
	return true
}

// dequeue says whether c was still waiting.
func (l *ledger) dequeue(c *Claim) bool {
	at := slices.Index(l.waiting, c)
	if at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
		l.adjust(c.tenant, 0, -1)
	}
	return at >= 0
}

// grant ends the wait of every claim that can grow now.
func (l *ledger) grant(wake func(*Claim)) {
	for i := 0; i < len(l.waiting); {
		if c := l.waiting[i]; l.grow(c, c.wanted) {
			l.dequeue(c)
			wake(c)
		} else {
			i++
		}
	}
}
