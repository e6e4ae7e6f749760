package tenant

import (
	"context"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
)

func TestALargeTenantsForkAndMoveEndOnAWriterThatHearsNoStorage(t *testing.T) {
	f := newFleet(t, 3, Config{Cluster: stub{silence: time.Minute}})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (zeroblob(5000000))", "") // its size alone would allow far longer
	for len(f.head("a").Route().Standbys) < 2 {
		time.Sleep(time.Millisecond)
	}
	f.storage.hangs.Store(true)
	f.expect("a", "INSERT INTO t VALUES (randomblob(150000))", "") // more log than a move leaves to its target
	for op, body := range map[call.Op]string{call.Fork: `{"name":"b"}`, call.Move: `{"to":"w1"}`} {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		req := request("a", op, body)
		req.Patience = leastPatience
		if _, err := f.workers[0].Serve(ctx, req); api.CodeOf(err) != api.OutcomeUnknown || ctx.Err() != nil {
			t.Errorf("operation %d gave %v, and its caller's context %v", op, err, ctx.Err())
		}
		cancel()
	}
}
