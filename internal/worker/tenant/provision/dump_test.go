package provision

import (
	"context"
	"io"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/storage/memory"
)

// A loadFunc is an [Editor] that only loads.
type loadFunc struct {
	Editor
	load func(dump io.Reader) error
}

func (e loadFunc) Load(_ context.Context, dump io.Reader, _ *fsutil.TempFile, size int64, _ api.Import) (int64, error) {
	return size, e.load(dump)
}

func TestADumpArrivesBeforeItRuns(t *testing.T) {
	const limit = 1 << 20
	for _, c := range []struct{ size, maxBytes, unread int }{{100, limit, 0}, {2 * limit, limit, 0}, {3 * limit, limit, limit}, {spoolPart + 5, spoolPart, 0}} {
		text := strings.Repeat("SELECT 1;\n", c.size/10+1)[:c.size]
		body, loaded := strings.NewReader(text), false
		p := New(memory.New(), nil, t.TempDir(), nil)
		p.Editor = loadFunc{load: func(dump io.Reader) error {
			if left := body.Len(); left > c.unread || left < c.unread-64<<10 {
				t.Errorf("of %d bytes, %d were still to come", c.size, left)
			}
			got, err := io.ReadAll(dump)
			loaded = string(got) == text
			return err
		}}
		file, err := p.receive(t.Context(), "acme", body, api.Import{MaxBytes: int64(c.maxBytes)})
		if err != nil || !loaded {
			t.Fatalf("a dump of %d bytes wasn't loaded whole: %v", c.size, err)
		}
		file.Close()
	}
}
