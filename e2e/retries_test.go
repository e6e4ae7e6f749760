package e2e

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

func TestAClientThatRetriesIsConcurrentUnlessItsTenantForbidsThat(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	open := func(declares bool) *client.DB {
		c, err := client.New(client.Config{URLs: s.URLs(), Token: token, ConcurrentWhenContended: declares})
		s.must(err)
		t.Cleanup(c.Close)
		return c.Tenant("acme")
	}
	// A transaction has the write turn if it is counted as writing. Another that is concurrent makes the tenant contended.
	hasTurn := func(ctx context.Context, db *client.DB, contended bool) (has bool) {
		if contended {
			other := db.Session()
			defer other.Close(t.Context())
			_, err := other.Exec(t.Context(), "BEGIN CONCURRENT")
			s.must(err)
		}
		seen := errors.New("it has been seen")
		err := db.Transact(ctx, func(tx *client.Tx) error {
			_, err := tx.Exec(ctx, "INSERT INTO t DEFAULT VALUES")
			running := bodyOf[api.Activity](s.admin("GET /v1/tenants/acme/activity", "")).Running
			has = slices.ContainsFunc(running, func(r api.Running) bool { return r.Writing })
			return errors.Join(err, seen)
		})
		if err == nil || err.Error() != seen.Error() {
			t.Fatal(err)
		}
		return has
	}
	ctx, declared := t.Context(), open(true)
	if !hasTurn(ctx, open(false), true) || !hasTurn(ctx, declared, false) || !hasTurn(client.WithKey(ctx, "k"), declared, true) {
		t.Error("a transaction is concurrent with no declaration, with no contention, or with a key for all of it")
	}
	if hasTurn(ctx, declared, true) {
		t.Error("a client that has declared it isn't concurrent")
	}
	s.admin("PUT /v1/tenants/acme/limits", `{"concurrent": false}`).is(http.StatusOK)
	if !hasTurn(ctx, declared, true) {
		t.Error("it is concurrent although its tenant forbids that")
	}
}
