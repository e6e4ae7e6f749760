package cluster

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"paddock/api"
)

func TestUpholdingAddsWhatKeepsAndTakesNothingAway(t *testing.T) {
	now := time.Now().UTC()
	tag := func(id TagID, name string, years int) GroupTag {
		return GroupTag{ID: id, Name: name, Until: now.AddDate(years, 0, 0)}
	}
	early := &Record{Retention: time.Hour, Retentions: map[string]time.Duration{"long": 9 * time.Hour, "short": time.Minute}, EndedTags: []TagID{3}}
	early.Tags, early.Encryption = map[string][]GroupTag{"": {tag(1, "kept", 1)}}, map[string]Encryption{"rotated": {KMS: "a", Round: 1}}
	early.PlaceHold(api.LegalHold{Tenant: "lifted"})
	later := &Record{Retention: 2 * time.Hour, Retentions: map[string]time.Duration{"new": 5 * time.Hour}}
	later.Tags = map[string][]GroupTag{"": {tag(1, "kept", 10), tag(2, "lost", 1), tag(3, "ended", 1)}}
	later.Encryption = map[string]Encryption{"rotated": {KMS: "b", Round: 2}, "new": {KMS: "c", Round: 1}}
	later.PlaceHold(api.LegalHold{Tenant: "held"})
	early.KeyBackups, later.KeyBackups = []api.KeyBackup{{Where: "known", Changes: 1}}, []api.KeyBackup{{Where: "new", Changes: 2}, {Where: "known", Changes: 2}}

	shared, r := encode(early), new(*early)
	if !r.Uphold(later, now) || r.Uphold(later, now) || !bytes.Equal(shared, encode(early)) {
		t.Fatal("only the first call may change anything, and only its own record")
	}
	for group, want := range map[string]time.Duration{"": 2, "long": 9, "short": 2, "new": 5} {
		if got := r.RetentionOf(group); got != want*time.Hour {
			t.Errorf("%q keeps %v", group, got)
		}
	}
	if !slices.EqualFunc(r.KeyBackups, []api.KeyBackup{{Where: "known", Changes: 1}, {Where: "new"}}, api.KeyBackup.Equal) {
		t.Errorf("its places of keys are %+v", r.KeyBackups)
	}
	if len(r.LegalHolds) != 2 || !slices.Equal(r.LostTags, []LostTag{{Name: "lost"}}) || len(r.Tags[""]) != 1 || !r.Tags[""][0].Until.Equal(now.AddDate(10, 0, 0)) ||
		r.Encryption["rotated"].KMS != "b" || r.Encryption["new"].KMS != "c" || !r.Encrypts() {
		t.Errorf("the record is %s", encode(r))
	}
}

func TestUpholdingTellsOfEveryOrderAboutATenantThatIsUndone(t *testing.T) {
	now, early := time.Now().UTC(), new(Record)
	early.NoteOrder(TenantOrder{Kind: Shred, Tenant: "before", At: now})
	later := new(*early)
	later.NoteOrder(TenantOrder{Kind: Shred, Tenant: "after", At: now})
	later.NoteOrder(TenantOrder{Kind: SetKey, Tenant: "own", At: now, Key: OwnKey{KMS: "a"}})
	for i := range TagID(maxTenantOrders + 1) {
		later.NoteOrder(TenantOrder{Kind: KeepTag, Tenant: "acme", At: now, Tag: i, Until: now.AddDate(10, 0, 0)})
	}

	shared, r := encode(early), new(*early)
	if !r.Uphold(later, now) || r.Uphold(later, now) || !bytes.Equal(shared, encode(early)) {
		t.Fatal("only the first call may change anything, and only its own record")
	}
	if want := []TenantOrder{{Kind: KeepTag}, {Kind: SetKey, Tenant: "own"}, {Kind: Shred, Tenant: "after"}}; !slices.Equal(r.Undone, want) {
		t.Errorf("these are undone: %+v", r.Undone)
	}
	if len(r.LaterEnds) != maxTenantOrders || r.AwaitedKeys["own"].KMS != "a" {
		t.Errorf("the record has %d later ends, and awaits %v", len(r.LaterEnds), r.AwaitedKeys)
	}
}

func TestAGroupThatTheRecordDoesNotKnowHasNoHistoryThatOthersLack(t *testing.T) {
	now := time.Now().UTC()
	r := &Record{Retention: time.Hour, Retentions: map[string]time.Duration{"own": 100 * time.Hour}}
	r.ChangeRetentions(now, func() { r.Retention = 50 * time.Hour })
	for group, want := range map[string]time.Duration{"": 1, "deleted": 1, "own": 100} {
		if got := r.HistorySince(group, now); !got.Equal(now.Add(-want * time.Hour)) {
			t.Errorf("after a raise, %q is whole for %v", group, now.Sub(got))
		}
	}
	r.BeginHistories(now)
	byEarlierRelease := &Record{Restored: "snapshot", WholeSince: map[string]time.Time{"": now}}
	for _, r := range []*Record{r, byEarlierRelease} {
		if got := r.HistorySince("deleted", now); !got.Equal(now) {
			t.Errorf("after a restore, a deleted group is whole for %v", now.Sub(got))
		}
	}
}
