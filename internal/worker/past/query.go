package past

import (
	"context"
	"errors"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/sqltext"
	"paddock/internal/cluster"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/history"
)

// Query runs a query across tenants on the one that had a name when its group was tagged, and returns its line. It returns
// none if there was no such tenant, or if it had no commit and no row, and still lacked its tables.
// ids has the tag of each group, whose time has settled. head, unless it is the zero Head,
// was listed as settled since then.
func (f *Finder) Query(ctx context.Context, name string, head lease.Head, ids map[string]cluster.TagID, order job.Order) (line []byte, _ error) {
	t, found, err := f.inGroupTag(ctx, name, head, ids)
	if !found {
		return nil, err
	}
	m, err := f.locate(ctx, t)
	if err != nil {
		return nil, err
	}
	plan := f.Plan(m.Settings.Group)
	at := m.Progress(plan, m.Place, api.HeldFork)
	if !m.Head.Cold() && at.Level < len(plan.Steps) && !order.AnySchema { // only then can a later doubt change the answer
		if at, err = f.progress(ctx, m, plan); err != nil {
			return nil, err
		}
	}
	content, err := m.Open(ctx)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	db := f.Converter.Engine.Open(shareOf(name), m.Head.Tenant, content, m.Settings.EngineLimits(plan.Limits))
	defer db.Close()
	var fields []byte
	var unused bool
	err = runUnrepaired(ctx, f.Converter, db, func() error {
		req := &engine.Request{ReadOnly: true}
		_, err := db.FleetJob(pages.WithWait(ctx, func(bool) { req.Stalled() }), req, func(s *engine.Script) error {
			level, exact, err := plan.LevelOfPast(func(sql string) ([][]any, error) { return s.Query(sql) }, at)
			if err != nil {
				return err
			}
			schema := job.Schema{Group: m.Settings.Group, Level: level, Amendments: plan.Amendments(level), Why: "which it hadn't taken at the tag's time"}
			if level < len(plan.Steps) {
				schema.Lacks = plan.Steps[level].Name
			}
			if m.TXID == 0 && (content.Size() == 0 || order.Behind(schema)) {
				if unused, err = hasNoRows(s); unused || err != nil {
					return err
				}
			}
			if !order.AnySchema && (!exact || level > order.Migrations[schema.Group]) {
				return api.Errorf(api.WrongSchema, "at the tag's time the tenant had other migrations than its group, or one that has been amended since, "+
					"or nobody knew which it had. If the SQL is right either way, use --any-schema")
			}
			fields, err = order.Run(s, schema)
			return err
		}, nil)
		return err
	})
	if err != nil || unused {
		return nil, err
	}
	return job.Line(name, uint64(m.TXID), fields), nil
}

// hasNoRows says whether every table is empty, apart from SQLite's own and the list of migrations.
func hasNoRows(s *engine.Script) (bool, error) {
	tables, err := s.Query(`SELECT format('SELECT 1 FROM main."%w" LIMIT 1', name) FROM main.sqlite_schema WHERE type = 'table' ` +
		`AND lower(name) NOT GLOB 'sqlite_*' AND lower(name) <> '` + sqltext.MigrationsTable + `'`)
	for i := 0; i < len(tables) && err == nil; i++ {
		var rows [][]any
		if rows, err = s.Query(fmt.Sprint(tables[i][0])); len(rows) > 0 {
			return false, err
		}
	}
	return err == nil, err
}

func (f *Finder) inGroupTag(ctx context.Context, name string, head lease.Head, ids map[string]cluster.TagID) (t Tagged, found bool, _ error) {
	look := func(s history.Source) (err error) {
		if id, tagged := ids[s.Settings.Group]; tagged {
			if s.Keeping.HasEnded(id) {
				return api.Errorf(api.OutOfRange, "the tag has ended")
			}
			t, found, err = tagOf(ctx, s, id)
		}
		return err
	}
	live, err := f.live(ctx, name, head)
	if err == nil && live.Head.Exists() {
		err = look(live)
	}
	if err != nil || found {
		return t, found, err
	}
	earlier, err := f.namesakes(ctx, name, live.Head)
	for i := 0; i < len(earlier) && err == nil && !found; i++ {
		err = look(earlier[i])
	}
	return t, found && err == nil, err
}

// shareOf returns the name under which all of a tenant's past shares a worker's memory. It is none of its batons' either.
func shareOf(tenant string) string { return tenant + api.MomentSeparator }

// checkWait is how long SQL waits for old content's indexes to be checked, before it tries without them.
const checkWait = 2 * time.Second

var errUnrepaired = api.Errorf(api.Conflict, "an earlier SQLite computed this content's indexes or defaults otherwise, and the past can't be rebuilt: fork it, and read the fork")

// runUnrepaired calls run, and again if the content is from another build of SQLite, once that is known to be harmless.
func runUnrepaired(ctx context.Context, v convert.Converter, db *engine.Database, run func() error) error {
	err := run()
	if !errors.Is(err, engine.ErrStaleIndexes) {
		return err
	}
	briefly, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	if err = v.ServeIfSound(briefly, db); err != nil {
		err = v.ServeUnrepaired(ctx, db)
	}
	if err == nil {
		err = run()
	}
	if errors.Is(err, engine.ErrStaleIndexes) && briefly.Err() != nil {
		if err = v.ServeIfSound(ctx, db); err == nil {
			err = run()
		}
	}
	if errors.Is(err, engine.ErrStaleIndexes) {
		return errUnrepaired
	}
	return err
}
