package tenant

import (
	"math/rand/v2"

	"paddock/internal/base/prefetch"
)

// relistOneIn is after how many requests, on average, a tenant's list of memory is made anew.
const relistOneIn = 16

// prefetch begins a request.
func (t *tenant) prefetch() {
	l := &t.memory
	l.Fetch()
	if d := t.data.Load(); d != nil && rand.N(relistOneIn) == 0 {
		l.Reset()
		prefetch.Add(l, t)
		prefetch.Add(l, d)
		prefetch.Add(l, t.settings.Load())
		t.tenure.ListMemory(l)
		d.sql.ListMemory(l)
		d.db.ListMemory(l)
	}
}
