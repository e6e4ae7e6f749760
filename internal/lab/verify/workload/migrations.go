package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

const (
	migrating  Kind = "migrate"
	dryRunning Kind = "dry-run"
	releasing  Kind = "release"
	schemaRead Kind = "schema-read"
)

const mostMigrations = 1000 // well within the limit on their SQL

// ours fills this run's name into SQL, since the cluster may have an earlier run's migrations.
func (w *Workload) ours(sql string) string { return strings.ReplaceAll(sql, "RUN", w.prefix) }

// migrationSQL changes both rows and the schema. Only the first adds a table, so that tenants keep
// the same root pages, and go on sharing connections.
func (w *Workload) migrationSQL(n int) string {
	return fmt.Sprintf(w.ours(`CREATE TABLE IF NOT EXISTS "RUN-steps"(place INTEGER PRIMARY KEY, step INTEGER);
		INSERT INTO "RUN-steps"(step) VALUES(%[1]d);
		DROP VIEW IF EXISTS "RUN-latest"; CREATE VIEW "RUN-latest" AS SELECT %[1]d AS step;`), n)
}

// migratedSQL answers with a [history.Send.Migrated].
var migratedSQL = fmt.Sprintf(`SELECT iif(count(*) = sum(place = step) AND count(*) = (SELECT step FROM "RUN-latest")
	AND count(*) = (SELECT count(*) FROM libsql_migrations WHERE name LIKE 'RUN-%%'), count(*), %d) FROM "RUN-steps"`, history.Disordered)

func (w *Workload) migrationName(n int) string { return fmt.Sprint(w.prefix, "-", n) }

func (w *Workload) addMigration(n int, sql string) request {
	return w.admin(http.MethodPost, "migrations", object{"name": w.migrationName(n), "sql": sql})
}

// addFirstMigration runs before any tenant exists, so that each has the tables that migratedSQL reads.
func (w *Workload) addFirstMigration(ctx context.Context) error {
	for w.Disposable { // an earlier run's tenants have tables, but none of this run's migrations
		first := object{"name": w.migrationName(1), "sql": w.migrationSQL(1), "has": "none"}
		if r, err := w.persist(ctx, w.admin(http.MethodPost, "migrations", first)); err != nil || ctx.Err() != nil || rolledOut(r) {
			return err
		}
	}
	return nil
}

// rolledOut says whether the answer promises that no request will see the old schema.
func rolledOut(r reply) bool {
	var rollout struct {
		Waiting *int     `json:"open_waiting"`
		Silent  []string `json:"silent_workers"`
		HeldBy  string   `json:"held_by"`
	}
	return r.Succeeded() && json.Unmarshal(r.body, &rollout) == nil && rollout.Waiting != nil && *rollout.Waiting+len(rollout.Silent) == 0 && rollout.HeldBy == ""
}

// failedEverywhere says whether the answer tells the operator that no tenant could take the new migration.
func failedEverywhere(r reply) bool {
	var rollout struct {
		Name string `json:"failed_everywhere"`
	}
	return r.Succeeded() && json.Unmarshal(r.body, &rollout) == nil && rollout.Name != ""
}

// migrate adds a migration every few seconds. Some fail half-way on every tenant, until they are amended.
func (w *Workload) migrate(random *rand.Rand) {
	pause := func() bool { return w.Pause(time.Duration(random.Int64N(int64(6 * time.Second)))) }
	for n := 2; n <= mostMigrations && pause(); n++ {
		o := w.newOp(migrating, &tenant{}, Worker{}, random.Uint64())
		o.Migration = n
		if sql := w.migrationSQL(n); o.oneIn(4) {
			o.failAndMend(sql, pause)
		} else {
			o.rollOut(history.Migrate, w.addMigration(n, sql), n)
		}
		if o.oneIn(5) && pause() {
			o.rollOut(history.Migrate, w.admin(http.MethodPost, "migrations/sweep", object{"per_s": 50}), n)
		}
		w.History.Op(o.Op)
	}
}

// failAndMend leaves every tenant stuck. They take writes meanwhile, unless the migration was promised to a canary first.
// Refusals would spare the writes the faults, so it then soon says that the application does without the migration.
func (o *op) failAndMend(sql string, pause func() bool) {
	n, path := o.Migration, "migrations/"+o.migrationName(o.Migration)
	mistake, amend := sql+" INSERT INTO missing VALUES(1);", o.admin(http.MethodPut, path, object{"sql": sql})
	if o.oneIn(2) {
		if o.rollOut(history.Spoil, o.addMigration(n, mistake), n-1) {
			pause()
			o.rollOut(history.Migrate, amend, n)
		}
		return
	}
	canary := object{"name": o.migrationName(n), "sql": mistake, "only": object{"tenants": []string{"nobody"}}}
	if !o.rollOut(history.Migrate, o.admin(http.MethodPost, "migrations", canary), 0) ||
		!o.rollOut(history.Spoil, o.admin(http.MethodPut, path+"/audience", object{"percent": 100}), n-1) {
		return
	}
	o.Pause(500 * time.Millisecond)
	o.rollOut(history.Stay, o.admin(http.MethodPost, path+"/stay", nil), 0)
	pause()
	if o.rollOut(history.Migrate, amend, 0) {
		o.rollOut(history.Migrate, o.admin(http.MethodPost, path+"/resume", nil), n)
	}
}

// rollOut repeats a call until the cluster has it, or the run ends, and says which. Once the call has
// rolled out, this many migrations are in place.
func (o *op) rollOut(step history.Step, req request, inPlace int) bool {
	for req.step = step; ; {
		r := o.do(o.anyWorker(), req)
		sent := &o.Sends[len(o.Sends)-1]
		if rolledOut(r) {
			sent.Migrated = inPlace
		}
		sent.Harmless = step == history.Spoil && failedEverywhere(r) || step == history.Stay && rolledOut(r)
		if r.Succeeded() || !o.Pause(200*time.Millisecond) {
			return r.Succeeded()
		}
	}
}

// release has the episode's tenant take the migrations that a restore has undone.
func (o *op) release() {
	if !o.Disposable {
		return
	}
	req := o.admin(http.MethodPost, "migrations/release", object{"tenant": o.Tenant})
	req.step = history.Migrate
	o.do(o.home, req)
	o.readSchema()
}

func (o *op) readSchema() {
	if !o.Disposable {
		return
	}
	r := o.send(o.home, o.tenant.pipeline(history.Schema, "", 0, execute(statement(o.ours(migratedSQL))), closeStream))
	if r.OK() {
		r.Migrated = history.Disordered
		if len(r.rows) == 1 && len(r.rows[0]) == 1 {
			r.Migrated, _ = strconv.Atoi(r.rows[0][0].Value) // 0 is never right either
		}
	}
	o.Sends = append(o.Sends, r.Send)
}

// migrationStatus asks how many tenants have the last migration that its own has.
func (o *op) migrationStatus() {
	o.readSchema()
	if len(o.Sends) == 0 || o.Sends[0].Migrated < 1 {
		return
	}
	r := o.send(o.home, o.brief(history.Progress, http.MethodGet, "migrations", nil))
	var status struct {
		Migrations []struct {
			Name    string
			Applied int
		}
		Unknown int
		Next    string
	}
	r.Garbled = r.Garbled || r.OK() && json.Unmarshal(r.body, &status) != nil
	r.Migrated, r.Found = o.Sends[0].Migrated, status.Unknown
	for _, m := range status.Migrations {
		if m.Name == o.migrationName(r.Migrated) {
			r.Found += m.Applied
		}
	}
	if status.Next != "" {
		r.Step = history.Admin // it counts only some of the tenants
	}
	o.Sends = append(o.Sends, r.Send)
}

// dryRun tries SQL that would leave the tenant disordered, if it were kept.
func (o *op) dryRun() {
	if !o.Disposable {
		return
	}
	sql := o.ours(`INSERT INTO "RUN-steps"(step) VALUES(0); DELETE FROM fillers;`)
	o.do(o.home, o.admin(http.MethodPost, "migrations/dry-run", object{"sql": sql, "tenants": []string{o.Tenant}}))
}
