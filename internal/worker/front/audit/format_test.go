package audit

import (
	"reflect"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"paddock/api"
)

func TestNoFlippedBitChangesAStoredEvent(t *testing.T) {
	events := []api.AuditEvent{{Worker: "worker-1", Detail: `{"sql": "SELECT 1 < 2"}`}, {Worker: "worker-1", Detail: "another"}}
	sound := encodeFile(events)
	if got, err := decodeFile(sound); err != nil || !reflect.DeepEqual(got, events) {
		t.Fatalf("the sound file has %+v: %v", got, err)
	}
	for bit := range 8 * len(sound) {
		flipped := slices.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, err := decodeFile(flipped); err == nil && !reflect.DeepEqual(got, events) {
			t.Errorf("with bit %d flipped, it has %+v", bit, got)
		}
	}
	if got, err := decodeFile(s2.Encode(nil, []byte(`{"format":1,"events":[{"detail":"old"}]}`))); err != nil || len(got) != 1 {
		t.Errorf("an earlier release's file has %+v: %v", got, err)
	}
}
