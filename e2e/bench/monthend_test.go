package bench

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// Only outcomes are judged: who finished, who was refused, and the memory.
func TestMonthEndHurtsNobody(t *testing.T) {
	const finished = `sorts: failed +≤ 0 +0\n.*indexes: failed +≤ 0 +0\n.*reports: failed +≤ 0 +0\n`
	const unhurt = `failed requests +≤ 0 +0\n.*errors other than 429 +≤ 0 +0\n.*peak memory, MB +≤ 512 +[0-9.]+\ntakeovers +≤ 0 +0\nbooks +ok +ok\n`
	devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(`(?s)`+finished+`.*`+unhurt,
		"bench month-end --runs 1 --percent 3 --case snapshots,readers,uploads,writes,sorts,indexes,reports")
}
