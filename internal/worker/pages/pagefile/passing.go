package pagefile

import (
	"context"
	"slices"
	"sync"

	"paddock/internal/base/buffer"
	"paddock/internal/storage"
)

const (
	// A lookup needs a few pages that lie far apart, so a miss fetches no more, except within passingEdge of a file's ends.
	// The schema and the tables' roots lie at its start, and the index at its end.
	passingEdge = 8 << 10
	// passingMisses in one file show that it is being scanned. Later ones fetch up to wholeFile.
	passingMisses = 12
)

// A passing stands in for the worker's caches, for a tenant that is read once and has no writer here. So
// it pushes out nothing that open tenants need, and leaves nothing on the disk for a purge to miss.
type passing struct {
	nodes *nodeCache
	room  int  // for runs, in bytes
	far   bool // storage is, so that fewer calls matter more than fewer bytes

	mu     sync.Mutex
	whole  bool  // every miss fetches much
	runs   []run // oldest first
	bytes  int
	misses map[FileID]int
}

// A run is a stretch of a file that was fetched.
type run struct {
	file  FileID
	at    extent
	data  *[]byte
	parts []storage.Part // of data that hold anything
}

func (r run) holds(id FileID, at extent) bool {
	if r.file != id || at.start < r.at.start {
		return false
	}
	start, end := int(at.start-r.at.start), int(at.end-r.at.start)
	i, _ := slices.BinarySearchFunc(r.parts, end, func(p storage.Part, end int) int { return p.End - end })
	return i < len(r.parts) && r.parts[i].Start <= start
}

// PassingFiles is [Store.Files] for reading only. Of the tenant's own files it keeps up to room bytes, in memory and until
// it is closed. A template's are cached as usual.
func (s *Store) PassingFiles(own, template Owner, room int) *Files {
	f := s.Files(own, template)
	f.passing = &passing{nodes: newNodeCache(int64(room)), room: room, far: s.Slow(), misses: map[FileID]int{}}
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
	p.misses[id]++
	around = extent{min(at.start, around.start), max(at.end, around.end)}
	grain := uint32(passingEdge)
	if p.far || p.whole || p.misses[id] > passingMisses {
		grain = wholeFile
	} else if around.len() > 4*passingEdge && at.start >= around.start+grain && at.end <= around.end-grain {
		return at
	}
	if around.len() <= max(2*int(grain), 4*passingEdge) {
		return around
	}
	start := max(around.start, min(at.start/grain*grain, around.end-grain))
	return extent{start, min(max(at.end, at.start/grain*grain+grain), around.end)}
}

// ExpectAll says that most pages of passing files will probably be read.
func (f *Files) ExpectAll() {
	f.passing.mu.Lock()
	defer f.passing.mu.Unlock()
	f.passing.whole = true
}

// Expect fetches pages that passing files will probably be asked for, without the others that lie between them. If it fails,
// so will their own reads, which report it.
func (f *Files) Expect(ctx context.Context, im *Image, numbers []uint32) {
	var places []place
	for _, number := range numbers {
		r, err := f.locate(ctx, im, number)
		if err != nil || r.hash == 0 || im.check(r) != nil || f.passing.far {
			return
		}
		for _, p := range r.pieces() {
			if id := im.files[p.slot()].file; f.passes(id) && !f.passing.read(id, p.extent(), func([]byte) error { return nil }) {
				places = append(places, p)
			}
		}
	}
	if len(places) == 0 {
		return
	}
	defer Waiting(ctx)()
	for slices.Sort(places); len(places) > 0; {
		slot, at, parts := places[0].slot(), places[0].extent(), []storage.Part{{}}
		for ; len(places) > 0 && places[0].slot() == slot && at.len() < wholeFile-nodeSize; places = places[1:] {
			next, last := places[0].extent(), &parts[len(parts)-1]
			if at.end = max(at.end, next.end); int(next.start-at.start) <= last.End {
				last.End = at.len()
			} else {
				parts = append(parts, storage.Part{Start: int(next.start - at.start), End: at.len()})
			}
		}
		if f.fetchParts(ctx, im.files[slot].file, at, parts, func([]byte) bool { return true }) != nil {
			return
		}
	}
}

func (p *passing) keep(id FileID, at extent, data *[]byte, parts []storage.Part) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop(func(run) bool { return p.bytes+at.len() > p.room })
	p.runs, p.bytes = append(p.runs, run{id, at, data, parts}), p.bytes+at.len()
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
