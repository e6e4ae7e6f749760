package disk

import (
	"iter"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"paddock/internal/storage"
)

// changesKept is the least number of changes that a store remembers, once it has had them. It may have twice as many.
const changesKept = 1 << 17

// changes are the latest tenants, templates and records of deleted tenants whose heads have changed in this process, the oldest first.
type changes struct {
	mu     sync.Mutex
	began  time.Time
	forgot time.Duration // it has all that came later than this, after it began
	list   []change
}

type change struct {
	name string
	at   time.Duration
}

// NoteChange remembers that a head has been published.
func (d *Disk) NoteChange(name string) {
	c := &d.changes
	if strings.HasPrefix(name, ".") && !storage.IsTemplate(name) && !storage.Tracked(name) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.list) == 2*changesKept {
		c.forgot, c.list = c.list[changesKept-1].at, slices.Clone(c.list[changesKept:])
	}
	c.list = append(c.list, change{strings.Clone(name), time.Since(c.began)})
}

// Remembers returns for how long the store has run, and for how much of that it has all the changes.
func (d *Disk) Remembers() (uptime, remembered time.Duration) {
	c := &d.changes
	c.mu.Lock()
	defer c.mu.Unlock()
	uptime = time.Since(c.began)
	return uptime, uptime - c.forgot
}

// since returns a slice that nobody changes.
func (c *changes) since(moment time.Time) (_ []change, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := moment.Sub(c.began)
	return c.list[sort.Search(len(c.list), func(i int) bool { return c.list[i].at >= at }):], at > c.forgot
}

// Changed is a scan of Heads that has only the tenants and templates whose heads have changed since a moment. It is nil if the store doesn't remember that.
func (d *Disk) Changed(since time.Time, from string) iter.Seq2[string, []byte] {
	list, known := d.changes.since(since)
	if !known {
		return nil
	}
	var names []string
	for _, c := range list {
		if c.name >= from {
			names = append(names, c.name)
		}
	}
	return d.headsOf(names)
}
