package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/level"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

// fill adds to the record until check refuses, and takes the last piece back.
func fill(t *testing.T, r *Record, piece int, check func() error) {
	t.Helper()
	for check() == nil {
		r.Restored += strings.Repeat("x", piece)
	}
	if err := check(); api.CodeOf(err) != api.TooLarge {
		t.Fatal(err)
	}
	r.Restored = r.Restored[piece:]
}

// atLevel is for a test that runs alone.
func atLevel(t *testing.T, l level.Level) {
	own := level.Own
	t.Cleanup(func() { level.Own = own })
	level.Own = level.NewTracker(level.Range{Oldest: l, Newest: l})
}

func TestAFullRecordHasRoomForEveryHoldAndForKeys(t *testing.T) {
	atLevel(t, level.Fifth)
	r := &Record{}
	fill(t, r, 256<<10, r.CheckRoom)
	for i := range 5000 {
		r.PlaceHold(api.LegalHold{Tenant: fmt.Sprintf("%064d", i), Reason: strings.Repeat("<", 200), Since: time.Now()})
	}
	r.Keys = make([]byte, 2<<20)
	if err, size := r.CheckRoomForHold(), len(encode(r)); err != nil || r.CheckRoom() != nil || size > storage.MaxHead-1<<20 {
		t.Errorf("the record has %d bytes: %v, %v", size, err, r.CheckRoom())
	}
}

func TestBeforeLevelFiveTheRecordStaysWithinWhatEarlierStoresTake(t *testing.T) {
	atLevel(t, level.Fourth)
	full := &Record{Restored: strings.Repeat("x", 3<<20)}
	if fill(t, full, 64<<10, full.CheckRoom); full.CheckRoomForHold() != nil {
		t.Error("tags and migrations leave no room for a hold")
	}
	fill(t, full, 32<<10, full.CheckRoomForHold)
	records := open(t, join(t, "w", t.TempDir()), memory.New())
	grow := func(more int) error {
		_, err := records.Update(t.Context(), func(r *Record) error {
			r.Restored = full.Restored + strings.Repeat("x", more)
			return nil
		})
		return err
	}
	if err := grow(100 << 10); err != nil {
		t.Errorf("holds leave no room for keys: %v", err)
	}
	if err := grow(200 << 10); api.CodeOf(err) != api.TooLarge || len(encode(records.Current())) > earlierHead {
		t.Errorf("a record of over 4 MiB gave %v", err)
	}
}
