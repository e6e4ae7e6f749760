package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// ErrStaleIndexes fails every run on content whose indexes another build computed, until [Database.Reindex].
var ErrStaleIndexes = errors.New("the tenant's indexes on expressions must be rebuilt for this release")

// reindexing is the key in the context of the one run that may use such content.
type reindexing struct{}

func (r *run) refuseStale(schema *sqlite.Schema) error {
	if schema.Stale() && r.ctx.Value(reindexing{}) == nil {
		return ErrStaleIndexes
	}
	return nil
}

// Reindex rebuilds the stale indexes in one commit, whatever the tenant's limits. It returns the names of those
// that it had to set aside: see [setAside].
func (d *Database) Reindex(ctx context.Context, commit func(*pages.Writer) (lease.TXID, error)) (aside []string, err error) {
	_, err = d.Update(context.WithValue(ctx, reindexing{}, true), func(s *Script) error {
		if schema, err := sqlite.ReadSchema(ctx, d.pages.Writer()); err != nil || !schema.Stale() {
			return err
		}
		const unlimited = math.MaxInt64 / 4
		limits := *s.run.limits
		limits.DatabaseBytes, limits.TransactionBytes, limits.ResultBytes = unlimited, unlimited, unlimited
		limits.MemoryBytes = max(limits.MemoryBytes, Limits{}.WithDefaults().MemoryBytes)
		s.run.limits, s.run.timeUpAt = &limits, unlimited
		aside, err = rebuildIndexes(func(format string, args ...any) (table, error) { return s.Query(fmt.Sprintf(format, args...)) })
		return err
	}, commit)
	if failure, own := errors.AsType[*hrana.Error](err); own {
		return nil, call.Refuse(api.Conflict, "%v, and that failed: %s. Export the tenant, and mend the file's rows with sqlite3 until REINDEX passes. "+
			"Then delete the tenant, import the file under its name, and issue new tokens", ErrStaleIndexes, failure.Message)
	}
	return aside, err
}

func rebuildIndexes(run query) (aside []string, _ error) {
	indexes, err := fragileIndexes(run)
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		_, err := run("REINDEX main.%s", quoteName(index.Name))
		if failure, own := errors.AsType[*hrana.Error](err); own && index.SQL != "" && (failure.Code == "SQLITE_CONSTRAINT" || failure.Code == "SQLITE_ERROR") {
			aside, err = append(aside, index.Name), setAside(run, index, failure)
		}
		if err != nil {
			return nil, err
		}
	}
	// This stamps the file even if no index had an entry, and raises its schema's cookie, so that it is judged again.
	if _, err := run("CREATE VIEW libsql_reindexed AS SELECT 1"); err != nil {
		return nil, err
	}
	_, err = run("DROP VIEW libsql_reindexed")
	return aside, err
}

// fragileIndexes returns the indexes that must be rebuilt if another build of SQLite has written them.
func fragileIndexes(run query) ([]sqlite.Definition, error) {
	rows, err := run("SELECT type, name, tbl_name, coalesce(sql, '') FROM main.sqlite_schema")
	schema := make([]sqlite.Definition, len(rows))
	for i, row := range rows {
		schema[i] = sqlite.Definition{Kind: fmt.Sprint(row[0]), Name: fmt.Sprint(row[1]), Table: fmt.Sprint(row[2]), SQL: fmt.Sprint(row[3])}
	}
	return sqlite.FragileIndexes(schema), err
}

// setAside drops an index that the rows no longer fit. So that no row gets in which it would have kept out,
// triggers refuse the table's inserts and updates, and say what to do. Reads and deletions go on.
func setAside(run query, index sqlite.Definition, failure *hrana.Error) error {
	_, err := run("DROP INDEX main.%s", quoteName(index.Name))
	trigger := func(event string) string { return quoteName("libsql_no_" + event + "_without_" + index.Name) }
	advice := fmt.Sprintf("the index %s could not be rebuilt for this release of Paddock (%s). In one transaction, run DROP TRIGGER %s; DROP TRIGGER %s; "+
		"then mend the rows, and run %s", index.Name, failure.Message, trigger("insert"), trigger("update"), index.SQL)
	for _, event := range []string{"insert", "update"} {
		if err == nil {
			_, err = run("CREATE TRIGGER main.%s BEFORE %s ON %s BEGIN SELECT RAISE(ABORT, '%s'); END",
				trigger(event), event, quoteName(index.Table), strings.ReplaceAll(advice, "'", "''"))
		}
	}
	return err
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }
