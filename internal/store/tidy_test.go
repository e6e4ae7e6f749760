package store

import (
	"cmp"
	"errors"
	"log/slog"
	"testing"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

func TestAMarkGoesOnceItIsOldAndBothPeersAreWell(t *testing.T) {
	d, err := disk.Open(t.TempDir(), "a", slog.Default())
	must(t, err)
	defer d.Close()
	old, recent := disk.FileKey("t", "1-old"), disk.FileKey("t", "1-recent")
	d.DeleteFile(old, time.Now().Add(-2*markLife).Unix())
	d.DeleteFile(recent, 0)
	alone := &heads{table: new(table)}
	alone.table.place.Store(&place{Map: new(slots.Map)})
	table := health.New("a", nil)
	n := &node{heads: alone, Config: Config{markLife: markLife}, ctx: t.Context(), disk: d, links: []*link{newLink(0, "b", table), newLink(1, "c", table)}}
	n.links[0].latest.Store(&report{})
	for _, step := range []struct {
		peer *report
		want error
	}{{nil, disk.ErrDeleted}, {&report{Trouble: "copying"}, disk.ErrDeleted}, {&report{}, storage.ErrNoFile}} {
		n.links[1].latest.Store(cmp.Or(step.peer, &report{})) // one that no longer answers was well before
		table.SetReady("c", step.peer != nil)
		n.tidyMarks()
		_, oldErr := d.Stat(old)
		if _, recentErr := d.Stat(recent); !errors.Is(oldErr, step.want) || !errors.Is(recentErr, disk.ErrDeleted) {
			t.Errorf("with peer %+v: old: %v; recent: %v", step.peer, oldErr, recentErr)
		}
	}
}
