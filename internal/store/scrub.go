package store

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/pace"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

const (
	scrubEvery  = 24 * time.Hour
	recheckLost = 3 * time.Second
)

// scrubLimits are shares of the time. A disk that reads 500 MB a second is scrubbed at up to 31.
var scrubLimits = pace.Limits{Floor: 1.0 / 64, Usual: 1.0 / 16, Ceiling: 1.0 / 16}

// damage is what a store knows of its own files. The index can't vouch for them. So they are in doubt
// from a start, and from any new damage, which seldom comes alone, until all have been read again.
type damage struct {
	mu              sync.Mutex
	found, scrubbed uint64 // how often new damage was found; and that, plus 1, as of the start of the last whole scrub
	// beyondRepair holds the files with no sound copy. The value says that a peer lists the file too.
	// Otherwise it is from an upload that failed, and nothing needs it.
	beyondRepair map[string]bool
}

func (d *damage) note(key string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.beyondRepair[key]; !known {
		d.found++
	}
}

// doubt returns the mark to pass to [damage.cleared] after a scrub that starts now.
func (d *damage) doubt() (mark uint64, inDoubt bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.found + 1, d.scrubbed <= d.found
}

func (d *damage) cleared(mark uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.scrubbed = mark
}

// giveUp says whether that is news.
func (d *damage) giveUp(key string, confirmed bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.beyondRepair[key]
	d.beyondRepair[key] = confirmed
	return !known
}

func (d *damage) forget(key string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.beyondRepair, key)
}

func (d *damage) givenUp() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.beyondRepair))
}

// lost counts the confirmed files with no sound copy, and returns the key of the first.
// They are Paddock's own, or else the tenants'.
func (d *damage) lost(own bool) (files int, first string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, confirmed := range d.beyondRepair {
		if name, _ := disk.SplitFileKey(key); !confirmed || strings.HasPrefix(name, ".") != own {
			continue
		}
		if files++; first == "" || key < first {
			first = key
		}
	}
	return files, first
}

// lostTemplates returns the names, in order, of the templates that have such a file.
func (d *damage) lostTemplates() (names []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, confirmed := range d.beyondRepair {
		if name, _ := disk.SplitFileKey(key); confirmed && storage.IsTemplate(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// scrub reads every file: at full speed while they are in doubt, and otherwise slowly, once a day.
func (n *node) scrub() {
	damage := &n.files.damage
	scrubbedAt, recheckedAt := time.Now(), time.Now()
	for more := true; more; more = ctxtime.Sleep(n.ctx, time.Second) {
		if mark, inDoubt := damage.doubt(); inDoubt {
			if n.repairAll() == nil {
				damage.cleared(mark)
			}
			scrubbedAt = time.Now()
		} else if time.Since(scrubbedAt) >= scrubEvery {
			n.lookForDamage()
			scrubbedAt = time.Now()
		}
		if time.Since(recheckedAt) >= recheckLost {
			for _, key := range damage.givenUp() {
				_ = n.files.fetch(n.ctx, key, 0) // it stays on the list
			}
			recheckedAt = time.Now()
		}
	}
}

// repairAll returns once every file is sound or beyond repair. It fails only if the node stops.
func (n *node) repairAll() error {
	var repairs errgroup.Group
	transfers := newTransfers(storage.MaxFile)
	for key, value := range n.walk(disk.Files) {
		info, _ := disk.DecodeFileInfo(value) // a value that doesn't decode fails the disk when the file is read
		if _, err := n.disk.ReadFile(key, 0, disk.Whole); errors.Is(err, disk.ErrDamaged) {
			n.files.logDamage(key, err)
			transfers.start(n.ctx, &repairs, info.Size, func() error {
				n.insist("repairing a file", func() error { return n.files.fetch(n.ctx, key, 0) })
				return nil
			})
		}
	}
	return errors.Join(repairs.Wait(), n.ctx.Err(), n.disk.Err())
}

// lookForDamage stops as soon as the files are in doubt.
func (n *node) lookForDamage() {
	turn, _ := pace.NewGate(pace.Config{Limits: scrubLimits}).Enter(n.ctx) // if the node stops, so does the walk
	defer turn.Leave()
	for key := range n.walk(disk.Files) {
		n.files.noteDamage(key, n.disk.CheckFile(key))
		if _, inDoubt := n.files.damage.doubt(); inDoubt {
			return
		}
		_ = turn.Yield(n.ctx)
	}
}
