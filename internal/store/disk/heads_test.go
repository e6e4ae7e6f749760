package disk

import (
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

func TestEveryNewHeadOfATenantIsIndexedAndSoAreThoseOfAnEarlierFormat(t *testing.T) {
	t.Parallel()
	d, err := Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	check := func(want ...string) {
		t.Helper()
		if got := slices.Sorted(maps.Keys(maps.Collect(d.Scan(Leases, "")))); !slices.Equal(got, want) {
			t.Errorf("the index has %q, and not %q", got, want)
		}
	}
	open, cold := storagetest.Head(1, 1), storagetest.Head(1, 2)
	cold.Members = nil
	d.PutState("open", storage.State{}, storage.State{Head: open})
	d.PutState("cold", storage.State{}, storage.State{Head: cold}) // which may not be settled
	d.PutState(".own", storage.State{}, storage.State{Head: open})
	check("cold", "open")
	for format := range byte(2) {
		d.Unindex("open", LeaseValue(cold))
		check("cold", "open")
		d.Unindex("open", LeaseValue(open))
		d.Unindex("cold", LeaseValue(cold))
		d.PutState("cold", storage.State{Head: cold}, storage.State{Promised: 2, Head: cold})
		check()
		must(t, d.db.Set(identity.key(""), wire.Bytes([]byte{1 + format}, "a"), pebble.Sync))
		d = reopen(t, d)
		check("cold", "open")
	}
	must(t, d.Close())
}
