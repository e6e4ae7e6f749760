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
	scrubEvery = 24 * time.Hour
	// scrubStint is how often a slow scrub notes how far it has come, so that a store which restarts often still reads all its files.
	scrubStint = 10 * time.Second
	// quickRead is how many bytes a store with a proof still reads before it counts, if they are all that it has.
	quickRead   = 256 << 20
	recheckLost = 3 * time.Second
)

// scrubLimits are shares of the time. A disk that reads 500 MB a second is scrubbed at up to 31.
var scrubLimits = pace.Limits{Floor: 1.0 / 64, Usual: 1.0 / 16, Ceiling: 1.0 / 16}

// damage is what a store knows of its own files. The index can't vouch for them. So they are in doubt
// from a start on a disk that may be a copy, and from any new damage, which seldom comes alone, until all have been read again.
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

// A scrubNote is what a store's disk keeps of its [damage], and of its scrub. A disk that has none is in no doubt:
// release 0.5.0 kept none, and counted toward redundancy only once it had read all its files.
type scrubNote struct {
	InDoubt bool            `json:"in_doubt,omitempty"`
	Lost    map[string]bool `json:"lost,omitempty"`  // as in [damage.beyondRepair]
	After   string          `json:"after,omitempty"` // the key at which the slow scrub goes on
}

// maxNotedLost is how many files with no sound copy a note lists. With more, the next start looks for them all.
const maxNotedLost = 1000

// noteScrub brings the disk's note up to date.
func (n *node) noteScrub(after string) {
	damage := &n.files.damage
	_, inDoubt := damage.doubt()
	damage.mu.Lock()
	now := scrubNote{InDoubt: inDoubt || len(damage.beyondRepair) > maxNotedLost, After: after}
	if !now.InDoubt {
		now.Lost = maps.Clone(damage.beyondRepair)
	}
	damage.mu.Unlock()
	var was scrubNote
	if n.disk.Note(disk.ScrubNote, &was); now.InDoubt != was.InDoubt || now.After != was.After || !maps.Equal(now.Lost, was.Lost) {
		_ = n.disk.SetNote(disk.ScrubNote, now) // a failure stops the node
	}
}

// checkPacks is K4: it ends the doubt about the files of a disk that is unbroken, and had none when it stopped.
// One that is read in a moment keeps the doubt, and so counts only once it is known to be sound. It says whether the node still runs.
func (n *node) checkPacks() bool {
	for !n.seated.Load() {
		if !ctxtime.Sleep(n.ctx, followEvery) {
			return false
		}
	}
	var was scrubNote
	if n.disk.Note(disk.ScrubNote, &was); was.InDoubt {
		return true
	}
	size, err := n.disk.CheckPacks()
	if err != nil {
		n.Logger.Warn("reading all its files, since a pack is damaged", "error", err)
	}
	if err != nil || size <= n.quickRead {
		return true
	}
	for key, confirmed := range was.Lost {
		n.files.damage.giveUp(key, confirmed)
	}
	n.files.damage.cleared(1)
	return true
}

// scrub reads every file: at full speed while they are in doubt, and otherwise slowly, after a start and then once a day.
func (n *node) scrub() {
	damage := &n.files.damage
	var was scrubNote
	n.disk.Note(disk.ScrubNote, &was)
	after, dueAt, recheckedAt := was.After, time.Now(), time.Now()
	headsRead := false
	defer func() { n.noteScrub(after) }()
	for {
		n.noteScrub(after)
		if mark, inDoubt := damage.doubt(); inDoubt {
			if n.repairAll() == nil {
				n.forgetDamagedPacks()
				damage.cleared(mark)
			}
			after, dueAt = "", time.Now().Add(scrubEvery)
		} else if time.Now().After(dueAt) {
			if !headsRead {
				n.readHeads()
			}
			after = n.lookForDamage(after)
			if headsRead = after != ""; !headsRead {
				dueAt = time.Now().Add(scrubEvery)
			}
		} else if !ctxtime.Sleep(n.ctx, time.Second) {
			return
		}
		if n.ctx.Err() != nil || n.disk.Err() != nil {
			return
		}
		if time.Since(recheckedAt) >= recheckLost {
			for _, key := range damage.givenUp() {
				_ = n.files.fetch(n.ctx, key, 0) // it stays on the list
			}
			recheckedAt = time.Now()
		}
	}
}

// forgetDamagedPacks follows a repair, so that the next start doesn't count on packs whose files are now elsewhere.
func (n *node) forgetDamagedPacks() {
	if _, err := n.disk.CheckPacks(); err != nil {
		n.reclaim()
	}
}

// readHeads finds any damage in that part of the index, which fails the disk.
func (n *node) readHeads() {
	for range n.walk(disk.Heads) { //nolint:revive // reading them is the check
	}
}

// repairAll returns once every file is sound or beyond repair. It fails only if the node stops.
func (n *node) repairAll() error {
	var repairs errgroup.Group
	transfers := newTransfers(storage.MaxFile)
	n.readHeads()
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

// lookForDamage goes on from a key for a while, and returns where it has stopped, or "" at the end. It stops as soon as the files are in doubt.
func (n *node) lookForDamage(from string) (next string) {
	turn, _ := pace.NewGate(pace.Config{Limits: scrubLimits}).Enter(n.ctx) // if the node stops, so does the walk
	defer turn.Leave()
	began := time.Now()
	next = from
	for key := range n.walkFrom(disk.Files, from, "") {
		if _, inDoubt := n.files.damage.doubt(); inDoubt || time.Since(began) >= scrubStint {
			return key
		}
		n.files.noteDamage(key, n.disk.CheckFile(key))
		next = key
		_ = turn.Yield(n.ctx)
	}
	if n.ctx.Err() != nil {
		return next
	}
	return ""
}
