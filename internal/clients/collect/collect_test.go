package collect

import (
	"path/filepath"
	"strings"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/storage/storagetest"
)

func TestAResumedFileKnowsWhatItsFixHasDone(t *testing.T) {
	t.Parallel()
	path, fix := filepath.Join(t.TempDir(), "fix.db"), api.Fix{Key: "k"}
	f, err := Open(path, "live", fix)
	storagetest.Must(t, err)
	for name, rows := range map[string]int64{"a": 2, "b": 3, "unchanged": 0, "earlier": 7} {
		storagetest.Must(t, f.Add(client.TenantResult{Tenant: name, Result: client.Result{RowsAffected: rows}, Already: name == "earlier"}, nil))
	}
	storagetest.Must(t, f.Close(false))

	if _, err := Open(path, "rehearsal", fix); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Fatalf("another cluster's run got %v", err)
	}
	f, err = Open(path, "live", fix)
	storagetest.Must(t, err)
	if f.Answered != 4 || f.Already != 1 || f.Changed != 2 || f.Changes != 5 {
		t.Errorf("got %+v", f)
	}
	storagetest.Must(t, f.Close(true))
}
