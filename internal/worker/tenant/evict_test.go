package tenant

import (
	"slices"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/worker/replication"
)

func TestEvictGivesTenantsToFastWorkersOnly(t *testing.T) {
	f := newFleet(t, 4, Config{})
	names := []string{"a", "b", "c", "d", "placed"}
	for _, name := range append(names, "suspect") {
		f.create(name)
	}
	f.admin("placed", call.Move, `{"to":"w0"}`)
	f.workers[0].lookup("suspect").pinned.set(f.workers[0].now() + pinAsSuspect)
	defer f.write()()
	for _, i := range []int{0, 1} {
		f.update(i, func(w *replication.Worker) { w.Slow = true })
	}
	if moved := f.workers[0].Evict(t.Context()); moved != len(names) {
		t.Errorf("%d tenants moved", moved)
	}
	for _, name := range names {
		f.eventually(name+" has a fast writer, and both standbys", func() bool {
			route := f.head(name).Route()
			return slices.Contains([]string{"w2", "w3"}, route.Writer) && len(route.Standbys) == 2
		})
	}
	if writer := f.head("suspect").Route().Writer; writer != "w0" {
		t.Errorf("the tenant that came as a suspect went to %s", writer)
	}
}
