package engine_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
)

func TestACheckHasNoMoreMemoryThanAStatement(t *testing.T) {
	file := newTenant(t, newEngine(t), `CREATE TABLE t(v CHECK (length(v) > 0)); CREATE INDEX by_value ON t(v); INSERT INTO t VALUES (hex(zeroblob(6e6)))`).file(t)
	check := func(ctx context.Context, e *engine.Engine) error {
		return convert.Converter{Engine: e}.Check(ctx, bytes.NewReader(file), int64(len(file)))
	}

	small, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), StatementMemory: 8 << 20})
	must(t, err)
	t.Cleanup(small.Close)
	err = check(t.Context(), small)
	equal(t, api.CodeOf(err), api.TooLarge)
	equal(t, strings.Contains(err.Error(), "--memory"), true)

	busy := newSmallEngine(t, 8<<20)
	release := holdOverdraft(t, busy)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err = check(ctx, busy)
	release()
	is(t, err, context.DeadlineExceeded)
	must(t, check(t.Context(), busy))
}
