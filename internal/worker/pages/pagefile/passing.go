package pagefile

import (
	"slices"
	"sync"

	"paddock/internal/base/buffer"
)

const (
	// passingGrain is what the first misses in a file fetch. A lookup needs a few pages that lie far apart.
	passingGrain = 16 << 10
	// passingMisses in one file show that it is being scanned. Later ones fetch up to wholeFile.
	passingMisses = 5
)

// A passing stands in for the worker's caches, for a tenant that is read once and has no writer here. So
// it pushes out nothing that open tenants need, and leaves nothing on the disk for a purge to miss.
type passing struct {
	nodes *nodeCache
	room  int // for runs, in bytes

	mu     sync.Mutex
	scans  bool
	runs   []run // oldest first
	bytes  int
	misses map[FileID]int
}

// A run is a stretch of a file that was fetched.
type run struct {
	file FileID
	at   extent
	data *[]byte
}

func (r run) holds(id FileID, at extent) bool {
	return r.file == id && r.at.start <= at.start && at.end <= r.at.end
}

// PassingFiles is [Store.Files] for reading only. Of the tenant's own files it keeps up to room bytes, in memory and until
// it is closed. A template's are cached as usual. scans says that most of the pages will probably be read.
func (s *Store) PassingFiles(own, template Owner, room int, scans bool) *Files {
	f := s.Files(own, template)
	f.passing = &passing{nodes: newNodeCache(int64(room)), room: room, scans: scans || s.Slow(), misses: map[FileID]int{}}
	return f
}

// Passing says whether f comes from [Store.PassingFiles].
func (f *Files) Passing() bool { return f.passing != nil }

func (f *Files) passes(id FileID) bool { return f.passing != nil && !id.Shared }

// read passes an extent to accept, and says whether it was there and was accepted.
func (p *passing) read(id FileID, at extent, accept func([]byte) error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range slices.Backward(p.runs) { // a later copy may be from a store that has it undamaged
		if r.holds(id, at) {
			return accept((*r.data)[at.start-r.at.start:at.end-r.at.start]) == nil
		}
	}
	return false
}

// widen counts a miss, and returns what to fetch for it.
func (p *passing) widen(id FileID, at, around extent) extent {
	p.mu.Lock()
	defer p.mu.Unlock()
	grain := uint32(passingGrain)
	if p.misses[id]++; p.scans || p.misses[id] > passingMisses {
		grain = wholeFile
	}
	around = extent{min(at.start, around.start), max(at.end, around.end)}
	if around.len() <= 2*int(grain) {
		return around
	}
	// The index lies at a file's end, just before the catalog.
	start := max(around.start, min(at.start/grain*grain, around.end-grain))
	return extent{start, min(max(at.end, at.start/grain*grain+grain), around.end)}
}

func (p *passing) keep(id FileID, at extent, data *[]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop(func(run) bool { return p.bytes+at.len() > p.room })
	p.runs, p.bytes = append(p.runs, run{id, at, data}), p.bytes+at.len()
}

func (p *passing) forget(unwanted func(run) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop(unwanted)
}

// drop is called with p.mu held.
func (p *passing) drop(unwanted func(run) bool) {
	p.runs = slices.DeleteFunc(p.runs, func(r run) bool {
		if !unwanted(r) {
			return false
		}
		p.bytes -= r.at.len()
		buffer.Put(r.data)
		return true
	})
}
