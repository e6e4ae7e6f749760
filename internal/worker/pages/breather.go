package pages

import "time"

// breathEvery is how long background work runs between pauses.
const breathEvery = 400 * time.Microsecond

// A breather pauses long background work now and then. Go looks at the network only when a thread has
// nothing to run, so commits would otherwise wait for the others. A nil breather never pauses.
type breather struct{ since time.Time }

func newBreather() *breather { return &breather{time.Now()} }

func (b *breather) breathe() {
	if b != nil && time.Since(b.since) > breathEvery {
		time.Sleep(20 * time.Microsecond)
		b.since = time.Now()
	}
}
