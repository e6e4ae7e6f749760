package e2e

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestTheGoClientRepeatsAKeyedCallWithATimeThatAnEarlierClientSent(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Coordinators: 1})
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: cluster.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.CreateTenant(t.Context(), "acme")
	db := c.Tenant("acme")
	if err := errors.Join(err, db.Script(t.Context(), "CREATE TABLE t(at)")); err != nil {
		t.Fatal(err)
	}

	const (
		insert = "INSERT INTO t VALUES (:at) RETURNING at"
		text   = "2026-03-01T14:00:00.5+02:00"
		value  = `{"type":"text","value":"` + text + `"}`
		stmt   = `"stmt":{"sql":"` + insert + `","args":[` + value + `]`
		named  = `"stmt":{"sql":"` + insert + `","args":[],"named_args":[{"name":"at","value":` + value + `}]`
		closes = `},{"type":"close"}]}`
	)
	at := time.Date(2026, 3, 1, 14, 0, 0, 5e8, time.FixedZone("", 2*3600))
	calls := map[string]struct {
		endpoint, body string // as the client of 0.2.0 sent them
		again          func(context.Context, time.Time) error
	}{
		"Exec": {"pipeline", `{"requests":[{"type":"execute",` + stmt + `,"want_rows":false}` + closes, func(ctx context.Context, at time.Time) error {
			_, err := db.Exec(ctx, insert, at)
			return err
		}},
		"Query": {"pipeline", `{"requests":[{"type":"execute",` + named + `}` + closes, func(ctx context.Context, at time.Time) error {
			return db.QueryRow(ctx, insert, sql.Named("at", sql.NullTime{Time: at, Valid: true})).Scan(new(string))
		}},
		"Batch": {"pipeline", `{"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN","args":[]}},{"condition":{"type":"ok","step":0},` +
			stmt + `}},{"condition":{"type":"ok","step":1},"stmt":{"sql":"COMMIT","args":[]}}]}` + closes, func(ctx context.Context, at time.Time) error {
			_, err := db.Batch(ctx, client.SQL(insert, &at))
			return err
		}},
		"Cursor": {"cursor", `{"batch":{"steps":[{` + stmt + `}}]}}`, func(ctx context.Context, at time.Time) error {
			cursor, err := db.Cursor(ctx, insert, at)
			if err == nil {
				cursor.Close()
			}
			return err
		}},
	}
	for key, call := range calls {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.URLs()[0]+"/db/acme/v3/"+call.endpoint, strings.NewReader(call.body))
		req.Header = http.Header{"Authorization": {"Bearer " + cluster.AdminToken}, api.HeaderKey: {key}}
		first, err := http.DefaultClient.Do(req)
		if err != nil || first.StatusCode != http.StatusOK {
			t.Fatal(key, first, err)
		}
		_ = first.Body.Close()
		ctx := client.WithKey(t.Context(), key)
		if err := call.again(ctx, at); err != nil {
			t.Errorf("the repeat of %s got %v", key, err)
		}
		if err := call.again(ctx, at.Add(1)); client.Code(err) != api.KeyReused {
			t.Errorf("%s with another time got %v", key, err)
		}
	}
	var all, first int
	if err := db.QueryRow(t.Context(), "SELECT count(*), sum(at = ?) FROM t", text).Scan(&all, &first); err != nil || all != len(calls) || first != all {
		t.Errorf("%d rows, %d from the first sends: %v", all, first, err)
	}
}
