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
	stored, err := view.restoredCluster(t.Context(), Cut{})
	var restored cluster.Record
	if err != nil || json.Unmarshal(stored.Record, &restored) != nil {
		t.Fatal(err, string(stored.Record))
	}
	if tags := restored.Tags[""]; len(restored.Tags) != 1 || len(tags) != 1 || tags[0].Name != "before" || !slices.Equal(tags[0].Lacking, []string{"unread"}) {
		t.Errorf("it gets %+v", restored.Tags)
	}
}
