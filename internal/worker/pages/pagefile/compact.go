package pagefile

import (
	"cmp"
	"maps"
	"slices"

	"paddock/internal/base/lease"
)

const (
	// An image may have baseFiles files, and one more for each bytesPerFile that is live in them. Beyond
	// that, those with fewer live bytes than smallFile are merged.
	baseFiles    = 8
	bytesPerFile = 2 << 20
	smallFile    = fileTarget / 4
	// An image may keep half its live bytes as garbage, or garbageFloor if that is more.
	garbageFloor = 256 << 10
	// mostlyGarbage is the share of live bytes below which a file is cheap to empty.
	mostlyGarbage = 1.0 / 3
	// moveBudget bounds the bytes that one rewrite moves, and so the time that it takes.
	moveBudget = 2 * fileTarget
	// An image is worth packing if it has over packFiles files, and at most packLimit bytes in them.
	packFiles = 3
	packLimit = wholeFile / 2
	// A compaction leaves a file with at most one byte of replaced pages for so many live ones.
	livePerDead = 8
)

// Scattered says whether the image is small enough to arrive in one read, but lies in many files.
func (im *Image) Scattered() bool {
	var files, live int
	for _, u := range im.files {
		if u.live > 0 && !u.file.Shared {
			files, live = files+1, live+u.live
		}
	}
	return files > packFiles && live <= packLimit
}

// Wasteful says whether the image's files are mostly garbage. A rewrite chooses what to empty before it applies its
// edit, so that takes another.
func (im *Image) Wasteful() bool {
	var live, garbage int
	for _, u := range im.files {
		if u.live > 0 && !u.file.Shared {
			live, garbage = live+u.live, garbage+u.garbage()
		}
	}
	return garbage > max(2*live, 4*garbageFloor)
}

// garbage includes the span of the log that comes before the pages.
func (u usage) garbage() int { return int(u.pages.end) - u.live }

// chooseVictims returns the slots of the files whose live pages should move into the next file.
// A template's files stay: other tenants share them, so emptying one would free nothing.
func chooseVictims(files []usage, pack bool) map[int]bool {
	var own []int
	var live, garbage int
	for slot, u := range files {
		if u.live > 0 && !u.file.Shared {
			own = append(own, slot)
			live, garbage = live+u.live, garbage+u.garbage()
		}
	}
	victims, moved := map[int]bool{}, 0
	take := func(slot int) {
		if u := files[slot]; !victims[slot] {
			victims[slot], moved, garbage = true, moved+u.live, garbage-u.garbage()
		}
	}

	// Once there is too much garbage, all files that are mostly garbage go, so that this is rare.
	if limit := max(live/2, garbageFloor); garbage > limit {
		share := func(slot int) float64 { return float64(files[slot].live) / float64(files[slot].pages.end) }
		slices.SortFunc(own, func(a, b int) int { return cmp.Compare(share(a), share(b)) })
		for _, slot := range own {
			if (garbage > limit || share(slot) < mostlyGarbage) && moved < moveBudget {
				take(slot)
			}
		}
	}

	// Merge the smallest files, going on while the next is no larger than all that moves already.
	// Each move then about doubles the file that a page is in, so a page moves few times.
	slices.SortFunc(own, func(a, b int) int { return cmp.Compare(files[a].live, files[b].live) })
	small, _ := slices.BinarySearchFunc(own, smallFile, func(slot, n int) int { return cmp.Compare(files[slot].live, n) })
	excess := len(own) - baseFiles - live/bytesPerFile
	for i, slot := range own[:small] {
		tooMany := excess > 0 && i < excess+baseFiles/2-1
		if pack || moved < moveBudget && (tooMany || files[slot].live <= moved) {
			take(slot)
		}
	}
	return victims
}

// A compaction under lease n is for a tenant whose history has all expired. A file stays for as long as any of it is
// needed, so the compaction moves what is needed out of every file that has a span of the log, a section, or many replaced
// pages. It works in rounds, and never empties a file of its own lease, so it ends.

// stale says whether a compaction under lease n empties the file. Spans and sections come before a file's pages.
func (u usage) stale(n lease.Number) bool {
	return u.live > 0 && !u.file.Shared && u.file.Lease < n && u.mixed()
}

// mixed says whether the file has more than the image's pages.
func (u usage) mixed() bool { return u.pages.start > 1 || u.garbage()*livePerDead > u.live }

// staleVictims is chooseVictims for one round of a compaction.
func staleVictims(files []usage, n lease.Number) map[int]bool {
	victims, moved := map[int]bool{}, 0
	for slot, u := range files {
		if u.stale(n) && moved < moveBudget {
			victims[slot], moved = true, moved+u.live
		}
	}
	return victims
}

// StaleSections returns the sections that the next round of a compaction under lease n is to store again.
func (c Catalog) StaleSections(n lease.Number) []string {
	return c.sectionsToMove(func(first Block) bool { return first.file.Lease < n })
}

// PlainSections returns those that the next round of a conversion is to store again.
func (c Catalog) PlainSections() []string { return c.sectionsToMove(Block.Plain) }

func (c Catalog) sectionsToMove(unwanted func(first Block) bool) (names []string) {
	moved := 0
	for _, name := range slices.Sorted(maps.Keys(c.Sections)) {
		if blocks := c.Sections[name]; len(blocks) > 0 && unwanted(blocks[0]) && moved < moveBudget {
			names = append(names, name)
			for _, k := range blocks {
				moved += k.at.len()
			}
		}
	}
	return names
}

// Compacted says whether a compaction under lease n has nothing left to move.
func (c Catalog) Compacted(n lease.Number) bool {
	return len(staleVictims(c.Image.files, n))+len(c.StaleSections(n)) == 0
}

// addPlainVictims adds the files that aren't encrypted, until they have so many live bytes.
func addPlainVictims(victims map[int]bool, files []usage, budget int) {
	for slot, u := range files {
		if u.live > 0 && u.file.plain() && budget > 0 {
			victims[slot], budget = true, budget-u.live
		}
	}
}
