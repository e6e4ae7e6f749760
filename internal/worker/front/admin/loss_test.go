package admin

import (
	"slices"
	"strings"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/storage/memory"
)

var firstDirectories = directories{"w0": 10, "w1": 11, "w2": 12, "w3": 13}

// withDirectories returns a healthy survey in which the named workers have new directories.
func withDirectories(replaced string) *survey {
	s := healthy()
	for worker, id := range firstDirectories {
		if slices.Contains(strings.Fields(replaced), worker) {
			id += 100
		}
		s.loads[worker] = cluster.Load{Directory: id, Start: uint64(id)}
	}
	return s
}

func TestOnlyTenantsThatLostTwoDirectoriesWait(t *testing.T) {
	for _, c := range []struct{ replaced, down, waiting string }{
		{"", "", ""},
		{"w0", "", ""},
		{"", "w0 w1", ""}, // their directories may come back with them
		{"w0 w1", "", "acme"},
		{"w1", "w0", "acme"},
		{"w1", "w2", "acme bolt"},
		{"w0 w3", "", ""}, // they share no lease
		{"w0 w1 w2 w3", "", "acme bolt"},
	} {
		f := searcher(memory.New())
		for tenant, workers := range map[string]string{"acme": "w0 w1 w2", "bolt": "w1 w2 w3", "cold": ""} {
			head := lease.Head{Version: lease.Version{Lease: 1}}
			for worker := range strings.FieldsSeq(workers) {
				head.Members = append(head.Members, lease.Member{Node: worker, Directory: firstDirectories[worker]})
			}
			if err := f.Storage.Publish(t.Context(), tenant, head); err != nil {
				t.Fatal(err)
			}
		}
		f.findLosses(t.Context(), *withDirectories(""))
		s := withDirectories(c.replaced)
		s.lose(strings.Fields(c.down)...)
		for range 2 { // a search that found some mustn't count as a check that passed
			if got := strings.Join(f.findLosses(t.Context(), *s).waiting, " "); got != c.waiting {
				t.Errorf("with %q replaced and %q down, %q wait, want %q", c.replaced, c.down, got, c.waiting)
			}
		}
	}
}

func TestOneNewDirectoryNeedsNoScan(t *testing.T) {
	if withDirectories("w0").mayHaveLost(withDirectories("").starts()) {
		t.Error("one new directory is taken for a loss")
	}
	late := withDirectories("w0")
	delete(late.loads, "w1")
	if late.mayHaveLost(withDirectories("").starts()) {
		t.Error("a worker that is only late is taken for gone")
	}
}
