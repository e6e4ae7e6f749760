package replica

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"paddock/api"
	"paddock/internal/base/lease"
)

func FuzzParsePull(f *testing.F) {
	ids := roaring.BitmapOf(1, 70000)
	ids.AddRange(200000, 300000)
	set, _ := ids.ToBytes()
	f.Add(appendBytes(appendNumber(appendBytes(nil, pullHas, []byte("revision")), pullWait, 1500), pullOnly, set))
	f.Add([]byte(`{"json": true}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		pull, err := ParsePull(body)
		if err != nil && api.CodeOf(err) != api.BadRequest || pull.Wait < 0 {
			t.Fatalf("got %+v, %v", pull, err)
		}
		if err == nil && pull.Only != nil {
			if pages := pull.Among(250000); !pages.IsEmpty() && (pages.Minimum() < 1 || pages.Maximum() > 250000) {
				t.Fatalf("it wants pages %d to %d", pages.Minimum(), pages.Maximum())
			}
		}
	})
}

func TestTheFirstGenerationIsWhatReplicasHaveStored(t *testing.T) {
	if got := FirstGeneration(lease.TenantID{1}, "7/0/0"); got != 630296371 {
		t.Errorf("got %d", got)
	}
}
