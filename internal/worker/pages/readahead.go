package pages

import (
	"context"
	"math/big"

	"paddock/internal/worker/pages/pagefile"
)

const (
	// scanGap is the largest step forward that still continues a scan. The pages of one table lie
	// between those of others.
	scanGap = 64
	// scanStart is how many pages in a row make a scan.
	scanStart = 16
	// longScan is how many make it a long one.
	longScan = 1024
	// maxAhead is how many leaves of the index, of 1 MiB each, are fetched ahead of a scan. It
	// covers two calls of 30 ms each, for the leaf and for its pages, at 500 MB/s.
	maxAhead = 32
)

// workerReadAheads bounds the leaves on their way for all of a worker's scans, given the memory for pages.
func workerReadAheads(memory int64) int64 { return min(max(memory/(8<<20), maxAhead/2), 4*maxAhead) }

// A scan is a run of ascending pages that weren't in memory.
type scan struct {
	last   uint32 // page
	length uint32 // pages so far
	next   uint32 // the first leaf that hasn't been asked for
	again  bool   // an earlier scan has been through last's leaf
}

type scans struct {
	recent   [4]scan  // the latest first; a join reads several tables by turns
	passed   big.Int  // a bit for each leaf that a scan has entered
	passing  uint32   // pages that a glance has loaded
	expected bool     // by a glance, from its start
	children []uint32 // of the last interior page that it has loaded, until they are fetched
	siblings int      // how many of those it has loaded
}

func (s *scans) note(number uint32) *scan {
	i, found := len(s.recent)-1, scan{}
	for j, known := range s.recent {
		if known.length > 0 && number > known.last && number-known.last <= scanGap {
			i, found = j, known
			break
		}
		if known.length < scanStart { // a stray read replaces a stray read, not a scan
			i = j
		}
	}
	if leaf := int(number / pagefile.LeafPages); found.length > 0 && leaf != int(found.last/pagefile.LeafPages) {
		found.again = s.passed.Bit(leaf) == 1
		s.passed.SetBit(&s.passed, leaf, 1)
	}
	found.last, found.length = number, found.length+1
	copy(s.recent[1:i+1], s.recent[:i])
	s.recent[0] = found
	return &s.recent[0]
}

// readAhead notes that a page is being loaded. If that continues a scan, it starts to fetch what
// follows, further ahead as the scan goes on.
//
// It says whether the page is worth keeping in memory. Those of a long scan are so only if they
// were scanned before, and only while they push nothing else out.
func (db *DB) readAhead(image *pagefile.Image, number uint32) (keep bool) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.files.Passing() { // which widens its own fetches. Only the first pages, the schema's, are read twice
		db.scans.passing++
		return db.scans.passing <= scanStart/2
	}
	s := db.scans.note(number)
	if s.length < scanStart {
		return true
	}
	count := pagefile.Count(image.Size)
	leaf := number / pagefile.LeafPages
	end := leaf + min(s.length/scanStart, maxAhead)
	for s.next = max(s.next, leaf); s.next <= end && s.next*pagefile.LeafPages < count && db.cache.readAheads.TryAcquire(1); s.next++ {
		first := s.next * pagefile.LeafPages
		go func() {
			defer db.cache.readAheads.Release(1)
			// If this fails, so will the scan's own read, which reports it.
			_ = db.files.Prefetch(pagefile.Ahead(context.Background()), image, pagefile.Range(max(first, number), min(first+pagefile.LeafPages, count)))
		}()
	}
	return s.length < longScan || s.again && !db.cache.frames.full()
}
