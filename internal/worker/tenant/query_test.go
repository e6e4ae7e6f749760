package tenant

import (
	"errors"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/cold"
	"paddock/internal/worker/tenant/history"
)

func TestAQueryWakesATenantWithStaleIndexesOnlyIfItMust(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.createStale("a", staleIndexes)
	f.createStale("unique", "CREATE TABLE u(n); CREATE UNIQUE INDEX once ON u(abs(n)); INSERT INTO u VALUES (5), (-6)")
	f.createStale("sound", "CREATE TABLE u(n); CREATE UNIQUE INDEX once ON u(n * 2); CREATE VIRTUAL TABLE s USING fts5(body); INSERT INTO u VALUES (5), (-6); INSERT INTO s VALUES ('rent')")
	query := func(name, sql string) (string, error) {
		h, head := f.workers[0], f.head(name)
		content := must(history.At(t.Context(), h.cfg.Pages, name, head, history.Point{TXID: &head.TXID}, replay.Forever))
		defer content.Close()
		body, err := h.QueryCold(t.Context(), name, head, content, job.Order{Job: must(job.OfQuery(api.Query{SQL: sql}))})
		return string(body), err
	}
	for _, name := range []string{"a", "unique"} {
		if got, err := query(name, "SELECT n, (SELECT count(*) FROM u) FROM u WHERE sign(n) < 0"); err != nil || !strings.Contains(got, "[[-6,2]]") {
			t.Errorf("%s: got %s, %v", name, got, err)
		}
	}
	if got, err := query("sound", "SELECT n, body FROM u INDEXED BY once, s('rent') WHERE n * 2 < 0"); err != nil || !strings.Contains(got, `[[-6,"rent"]]`) {
		t.Errorf("with sound indexes: got %s, %v", got, err)
	}
	if got, err := query("sound", "SELECT json('x' || n) FROM u"); err == nil || errors.Is(err, cold.ErrOpen) {
		t.Errorf("a failure with sound indexes: got %s, %v", got, err)
	}
	for sql, wakes := range map[string]bool{
		"SELECT n FROM u INDEXED BY once WHERE sign(n) = -1": true, "SELECT json('x' || n) FROM u": true,
		"SELECT typo FROM u": false, "SELECT n FROM FROM u": false,
	} {
		if got, err := query("unique", sql); err == nil || errors.Is(err, cold.ErrOpen) != wakes {
			t.Errorf("%s: got %s, %v", sql, got, err)
		}
	}
}
