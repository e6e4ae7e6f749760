package cluster

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/clusterid"
)

func TestARestoredClusterKeepsItsOwnNodesAndBackups(t *testing.T) {
	old := Record{
		Version: 40, Removed: []string{"w0"}, Draining: []string{"w1"}, Backup: Backup{Due: time.Hour}, Restored: "an earlier snapshot",
		StoreLosses: StoreLosses{Map: 9, ByGroup: map[int]uint64{1: 7}},
		Retention:   time.Minute, Keys: []byte("old keys"), Migrations: []byte("old plan"),
	}
	got := Record{Version: 2, Removed: []string{"w9"}, Restoring: "a snapshot", Keys: []byte("new keys")}
	got.Adopt(old)
	want := Record{Version: 2, Removed: []string{"w9"}, Restoring: "a snapshot", Retention: old.Retention, Keys: old.Keys, Migrations: old.Migrations}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if want := (Record{Past: oldPast, Retention: old.Retention, Keys: old.Keys, Migrations: old.Migrations}); !reflect.DeepEqual(old.Portable(), want) {
		t.Errorf("a backup would hold %+v", old.Portable())
	}
}

func TestARestoredClusterIsAsYoungAsItsOrigin(t *testing.T) {
	founded, adopted := clusterid.ID{Number: 1}, clusterid.ID{Number: 2, Adopted: true}
	for _, c := range []struct {
		record Record
		id     clusterid.ID
		young  bool
	}{{Record{}, founded, true}, {Record{}, adopted, false}, {Record{Restored: "by 0.4.0"}, founded, false}} {
		record, id := c.record, c.id
		for _, next := range []clusterid.ID{founded, adopted, founded, founded} {
			if record.Young(id) != c.young {
				t.Errorf("%+v: got %t with %+v", c, !c.young, record)
			}
			restored := Record{Restored: "a snapshot"}
			restored.Inherit(record.Portable(), id)
			record, id = restored, next
		}
	}
}

func TestADamagedRecordIsNeverRead(t *testing.T) {
	whole := encode(Record{Version: 3, Removed: []string{"w0"}})
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if decode("a record", damaged, new(Record)) == nil {
				t.Errorf("%q was read", damaged)
			}
		}
	}
}
