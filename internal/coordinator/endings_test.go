package coordinator

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/storage/memory"
)

func TestANodeThatHearsOnlyTheOperatorsEtcdLearnsOfARevocation(t *testing.T) {
	t.Parallel()
	r := &rig{t: t}
	e := &ownEtcd{rig: r, client: r.freeAddr(), raft: r.freeAddr()}
	e.start(filepath.Join(t.TempDir(), "data"))
	t.Cleanup(e.server.Close)
	a := e.worker("a")
	records, err := a.OpenRecord(t.Context(), memory.New())
	e.must(err)
	_, err = records.Update(t.Context(), func(r *cluster.Record) (err error) {
		r.Keys, err = json.Marshal(token.Ring{Admin: 7})
		return err
	})
	e.must(err)

	b := e.worker("b") // which has no storage, and asks no node
	for tries := 0; !slices.ContainsFunc(b.Endings(), func(e token.Ending) bool { return e.Kind == call.AdminToken }); tries++ {
		if tries == 3000 || !ctxtime.Sleep(t.Context(), 20*time.Millisecond) {
			t.Fatal("it hasn't heard that the admin token was rotated")
		}
	}
}
