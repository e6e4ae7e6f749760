package pagefile

import (
	"cmp"
	"slices"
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
