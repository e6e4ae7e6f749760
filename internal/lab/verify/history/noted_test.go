package history

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestNotedFaultsReplaceTheExternalOne(t *testing.T) {
	const note = `{"kind": "pause", "victims": ["w"], "silences": true,
		"began": "2027-01-01T00:00:01Z", "healed": "2027-01-01T00:00:21Z", "redundant": "2027-01-01T00:00:23Z"}`
	h := History{Run: Run{Started: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}, Faults: []Fault{{Kind: External}}}
	for _, mistake := range [][2]string{{"victims", "victim"}, {":23Z", ":20Z"}, {"2027", "2026"}, {"}", ""}} {
		if h.Explain(strings.NewReader(strings.Replace(note, mistake[0], mistake[1], 1))) == nil {
			t.Fatalf("%s was taken for %s", mistake[1], mistake[0])
		}
	}
	want := []Fault{{Kind: "pause", Victims: []string{"w"}, Silences: true, Foreign: true, Skews: true, Start: time.Second, End: 23 * time.Second, Repair: 2 * time.Second}}
	if err := h.Explain(strings.NewReader(note)); err != nil || !reflect.DeepEqual(h.Faults, want) {
		t.Errorf("got %+v, %v", h.Faults, err)
	}
	if h.Explain(strings.NewReader(note)) == nil {
		t.Error("faults that were known were replaced")
	}
}
