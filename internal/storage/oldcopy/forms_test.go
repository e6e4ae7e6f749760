package oldcopy

import (
	"encoding/json"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage/oldcopy/watermark"
)

// Release 0.5.0 reads and writes these names, on its disk and between workers.
func TestTheOldestLevelKeepsItsForms(t *testing.T) {
	const (
		m       = `{"name":"a","version":{"Lease":1,"Seq":2}}`
		summary = `{"Lease":1,"Seq":2,"stranger":true,"landmarks":{"1":` + m + `},"rumours":{"1":{"name":"a","version":{"Lease":1,"Seq":2},"age":3}},"unfound":[` + m + `]`
	)
	mark := watermark.Mark{Name: "a", Version: lease.Version{Lease: 1, Seq: 2}}
	marks := []watermark.Mark{mark}
	s := watermark.Summary{Version: mark.Version, Amnesiac: true, Later: map[int]watermark.Mark{1: mark}, Gossip: map[int]watermark.Aged{1: {Mark: mark, Age: 3}}, Pending: marks}
	for want, value := range map[string]any{
		summary + `,"saved":"1970-01-01T00:00:00Z","frontier":4}`:                 savedState{s, time.Unix(0, 0).UTC(), 4},
		summary + `,"clock":5,"lacked":` + m + `,"era":"e","lodged":[` + m + `]}`: watermark.Report{Summary: s, Clock: 5, Missing: mark, Era: "e", Frontier: marks},
		`{"id":4,"heads":[` + m + `]}`:                                            savedFrontier{4, marks},
	} {
		if got, err := json.Marshal(value); string(got) != want {
			t.Errorf("a %T is %s, and not %s (%v)", value, got, want, err)
		}
	}
}
