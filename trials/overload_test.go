package trials

import (
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

// The audit fails if a posting that was refused is there. Package admit tests who is refused, on fake time.
func TestOverloadKeepsTheBooksAndTheWriters(t *testing.T) {
	// A figure that misses its target is followed by MISSED, and so doesn't match.
	const unhurt = `(?s)longest wait for an answer or a refusal, ms +≤ 10,?000 +[0-9.,]+\n.*errors other than 429 +≤ 0 +0\n.*healthy writers replaced +≤ 0 +0\n.*books +ok +ok\n`
	for _, flags := range []string{
		"--via any --peak 2000 --times 3 --duration 1s",
		"--via writer --mbit 1 --peak 350 --times 10 --duration 2s --kill",
	} {
		devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(unhurt, "bench overload --runs 1 --tenants 20 "+flags)
	}
}
