package sqlitefile_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"paddock/internal/worker/pages/sqlitefile"
)

const trackedPage = 512

func pageOf(file []byte, number uint32) []byte { return file[(number-1)*trackedPage:][:trackedPage] }

// track returns what becomes of a scrubbed copy of one file, when a tracker takes it to another of the same size.
func track(t testing.TB, before, after []byte) ([]byte, error) {
	changed, copied := roaring.New(), scrub(t, before)
	for i := range uint32(len(after) / trackedPage) {
		if !bytes.Equal(pageOf(before, i+1), pageOf(after, i+1)) {
			changed.Add(i + 1)
		}
	}
	whole := func(b []byte) *io.SectionReader { return io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))) }
	var tracker sqlitefile.Tracker
	needed, err := tracker.Step(whole(before), whole(after), changed)
	if err != nil {
		return nil, err
	}
	for number := range roaring.Values(needed) {
		if err := tracker.Page(number, pageOf(copied, number)); err != nil {
			return nil, err
		}
	}
	return copied, nil
}

// twoChains has one in pages 3 and 4, and one in 5 and 6. Their last pages are full of old text.
func twoChains(t testing.TB) []byte {
	_, file := query(t, nil, "PRAGMA page_size = 512; CREATE TABLE t(v); INSERT INTO t VALUES (printf('%.1000c', 'x')), (printf('%.1030c', 'x'))", "SELECT 1")
	for _, last := range []uint32{4, 6} {
		copy(pageOf(file, last)[4:], bytes.Repeat([]byte("x"), trackedPage))
	}
	return file
}

func TestATrackerSeesWhatTheChangedPagesDoNotShow(t *testing.T) {
	t.Parallel()
	chains := twoChains(t)
	overwritten, crossed := bytes.Clone(chains), bytes.Clone(chains)
	pageOf(overwritten, 6)[9] = 'y'
	pageOf(crossed, 3)[3], pageOf(crossed, 5)[3] = 6, 4
	refilled := bytes.Clone(chains)
	clear(pageOf(refilled, 5)[4:8]) // so both read as trunks with no leaves too
	clear(pageOf(refilled, 6)[4:8])
	emptied := bytes.Clone(refilled)
	emptied[35] = 5 // the first trunk
	for name, files := range map[string][2][]byte{
		"a chain's end is overwritten in place": {chains, overwritten},
		"two chains swap their ends":            {chains, crossed},
		"two trunks become a chain":             {emptied, refilled},
	} {
		if got, err := track(t, files[0], files[1]); err != nil || !bytes.Equal(got, scrub(t, files[1])) {
			t.Errorf("%s: the copy differs (%v)", name, err)
		}
	}
}

func FuzzATrackerBearsDamage(f *testing.F) {
	before := twoChains(f)
	f.Add(uint16(2*trackedPage), []byte{0, 0, 0, 3}) // a chain that is a loop
	f.Add(uint16(32), []byte{0, 0, 0, 4})            // a freelist inside a row
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		after := bytes.Clone(before)
		copy(after[max(int(at)%len(after), 18):], damage) // beyond the size of a page
		got, _ := track(t, before, after)
		for i, b := range got {
			if b != 0 && b != after[i] && b != before[i] {
				t.Fatalf("byte %d comes from nowhere", i)
			}
		}
	})
}
