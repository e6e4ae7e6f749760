package trials

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// Only outcomes are judged. Packages pace, admit and tenant test who goes first.
func TestAWakeStormFailsNobodyWhoIsAtWork(t *testing.T) {
	devtest.Long(t)
	const unhurt = `(?s)others' failed requests +≤ 0 +0\n.*errors other than 429 +≤ 0 +0\nlongest wait for an answer or a refusal, ms +≤ 10,?000 +[0-9.,]+\nbooks +ok +ok\n`
	devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(unhurt,
		"bench wakes --runs 1 --workers 3 --tenants 1500 --rate 15000 --open 30 --open-rate 300 --idle-after 5s")
}
