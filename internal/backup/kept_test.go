package backup

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
)

func TestARestoredClusterHasOnlyTheTagsThatItsCopiesStandFor(t *testing.T) {
	place, err := OpenPlace(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	taken, record := time.Now(), new(cluster.Record)
	record.AddTag("", cluster.GroupTag{ID: 1, Name: "before", Time: taken.Add(-time.Second)})
	record.AddTag("", cluster.GroupTag{ID: 2, Name: "during", Time: taken.Add(time.Second)}) // a run reads the record last
	record.AddTag("later", cluster.GroupTag{ID: 3, Name: "during", Time: taken.Add(time.Second)})
	text, _ := json.Marshal(record)
	view, err := viewOf(t.Context(), place, &Snapshot{Time: taken, Missed: []string{"unread"}, Cluster: api.StoredCluster{Record: text}})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := view.restoration(t.Context(), record, nil)
	if err != nil {
		t.Fatal(err)
	}
	restored := plan.record
	if len(restored.LostTags) != 2 {
		t.Errorf("the status would name %v", restored.LostTags)
	}
	if tags := restored.Tags[""]; len(restored.Tags) != 1 || len(tags) != 1 || tags[0].Name != "before" || !slices.Equal(tags[0].Lacking, []string{"unread"}) {
		t.Errorf("it gets %+v", restored.Tags)
	}
}

// Release 0.5.0 reads formats up to 3, and its prune knows nothing of legal holds.
func TestNoEarlierReleaseCanPruneAPlaceOfTheFourthLevel(t *testing.T) {
	const itsLast = 3
	c := newChase(t, 0)
	formats := func() (snapshot, tip int) {
		found, err := surveyPlace(t.Context(), c.place)
		c.must(err)
		return found.saved.Format, found.newest.Tips[0].Format
	}
	c.commits("acme", 2)
	c.snapshot()
	c.catchUp()
	if _, tip := formats(); tip <= itsLast { // a hold reaches the place with a tip
		t.Errorf("a tip has format %d", tip)
	}
	c.snapshot()
	if snapshot, _ := formats(); snapshot <= itsLast {
		t.Errorf("a snapshot has format %d", snapshot)
	}
}

func TestARestoredTagThatItsDeletedTenantsWereNotListedForSaysSo(t *testing.T) {
	listed, record := time.Now().Add(-time.Minute), new(cluster.Record)
	record.AddTag("", cluster.GroupTag{ID: 1, Name: "known", Time: listed.Add(-2 * time.Hour)})
	s := &Snapshot{Time: time.Now()}
	s.listedAt(listed, record)
	record.AddTag("", cluster.GroupTag{ID: 2, Name: "backdated", Time: listed.Add(-time.Hour)})
	record.AddTag("", cluster.GroupTag{ID: 3, Name: "later", Time: listed.Add(time.Second)})
	s.Cluster.Record, _ = json.Marshal(record)
	view, err := viewOf(t.Context(), new(memoryPlace), s)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := view.restoration(t.Context(), record, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, tag := range plan.record.Tags[""] {
		if (tag.LeftBehind > 0) != (tag.Name == "backdated") {
			t.Errorf("%s may lack %d tenants", tag.Name, tag.LeftBehind)
		}
	}
}

func TestAPruneSparesTheLastCopyOfATagWhoseDeletedTenantCantBeRead(t *testing.T) {
	for _, unkept := range [][]string{nil, {"gone"}} {
		r, record := newRig(t), new(cluster.Record)
		r.touch("gone")
		record.AddTag("", cluster.GroupTag{ID: 1, Name: "year-end", Time: r.now().Add(time.Second), Until: r.now().Add(time.Hour)})
		run := func(change func(*Snapshot)) string {
			r.ahead.Add(int64(time.Minute))
			s, err := Load(t.Context(), r.place, r.mustRun().Snapshot)
			r.must(err)
			change(s)
			r.must(save(t.Context(), r.place, snapshotKey(s.ID), s))
			return s.ID
		}
		tagged := func(s *Snapshot) { s.Cluster.Record, _ = json.Marshal(record) }
		run(tagged)
		last := run(tagged)
		r.remove("gone")
		run(func(s *Snapshot) { s.Unkept = unkept })
		pruned, err := Prune(t.Context(), r.cluster, r.place, 0)
		if r.must(err); len(pruned.LastTags) != len(unkept) || unkept != nil && pruned.LastTags[snapshotKey(last)] != "gone@year-end" {
			t.Errorf("with %q unread, it gave %+v", unkept, pruned)
		}
	}
}
