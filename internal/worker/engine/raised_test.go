package engine_test

import (
	"strings"
	"testing"

	"paddock/internal/worker/engine"
)

func TestARaisedResultLimitCountsOnlyAsFarAsTheWorkersMemory(t *testing.T) {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), StatementMemory: 40 << 20})
	must(t, err)
	t.Cleanup(e.Close)
	tn := newTenant(t, e, counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 30})
	got := tn.stream().want(`SELECT zeroblob(1000000) FROM generate_series(1, 50)`, "RESPONSE_TOO_LARGE")
	equal(t, strings.Contains(got.Error.Message, "result_bytes = 41943040"), true)
}
