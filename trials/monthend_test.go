package trials

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// Only outcomes are judged: who finished, who was refused, and the memory. The sorts are small reports.
func TestMonthEndHurtsNobody(t *testing.T) {
	devtest.Long(t)
	const finished = `sorts: failed +≤ 0 +0\n.*indexes: failed +≤ 0 +0\n`
	const unhurt = `failed requests +≤ 0 +0\n.*errors other than 429 +≤ 0 +0\n.*peak memory, MB +≤ 512 +[0-9.]+\ntakeovers +≤ 0 +0\nbooks +ok +ok\n`
	devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(`(?s)`+finished+`.*`+unhurt,
		"bench month-end --runs 1 --percent 2 --case giants,crowd,blobs,snapshots,readers,uploads,writes,sorts,indexes")
}
