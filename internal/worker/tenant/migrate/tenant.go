package migrate

import (
	"math"

	"paddock/internal/base/hrana"
	"paddock/internal/base/wire"
)

// maxFailure bounds the error that a head keeps.
const maxFailure = 400

// Progress is how far one tenant has come. Its head mirrors this for status; the truth about the
// level is the table in its database.
type Progress struct {
	Level   int    `json:"level"`             // how many of the plan's first steps it has taken
	Failure string `json:"failure,omitempty"` // why the next one failed
	Attempt uint64 `json:"attempt,omitempty"` // the Step.Attempt that failed
}

// Fail returns the progress of a tenant on which step, its next, has failed.
func (p Progress) Fail(step Step, why string) Progress {
	return Progress{Level: p.Level, Failure: why[:min(len(why), maxFailure)], Attempt: step.Attempt}
}

// Append encodes the progress onto b.
func (p Progress) Append(b []byte) []byte {
	return wire.Uint(wire.Bytes(wire.Len(b, p.Level), p.Failure), p.Attempt)
}

// ReadProgress decodes what [Progress.Append] wrote.
func ReadProgress(r *wire.Reader) Progress {
	return Progress{Level: int(min(r.Uint(), math.MaxInt32)), Failure: r.Text(), Attempt: r.Uint()}
}

// A Script runs SQL on one tenant. All that it changes is kept or dropped together.
type Script interface {
	Exec(sql string) error
	Query(sql string, args ...any) ([][]any, error)
}

// Locate returns the tenant's progress as its database tells it. It keeps the mirror's failure if
// that is still about the next step.
func (p *Plan) Locate(s Script, mirror Progress) (Progress, error) {
	rows, err := s.Query(`SELECT 1 FROM sqlite_schema WHERE name = 'libsql_migrations'`)
	if err == nil && len(rows) > 0 {
		rows, err = s.Query(`SELECT CAST(name AS TEXT) FROM libsql_migrations`)
	}
	if err != nil {
		return mirror, err
	}
	taken := make(map[any]bool, len(rows))
	for _, row := range rows {
		taken[row[0]] = true
	}
	level := 0
	for level < len(p.Steps) && taken[p.Steps[level].Name] {
		level++
	}
	if level == mirror.Level {
		return mirror, nil
	}
	return Progress{Level: level}, nil
}

// Unreadable returns the progress of a tenant on which Locate failed. The plan has steps.
func (p *Plan) Unreadable(why string) Progress {
	return Progress{}.Fail(p.Steps[0], "reading libsql_migrations: "+why)
}

// Advance takes the step after at. That fails unless the database then lists it and all before it,
// since any that is missing would be taken again.
func (p *Plan) Advance(s Script, at Progress) error {
	if err := p.Steps[at.Level].Take(s); err != nil {
		return err
	}
	now, err := p.Locate(s, at)
	if err == nil && now.Level <= at.Level {
		return &hrana.Error{Code: "SQLITE_CONSTRAINT", Message: "afterwards libsql_migrations wouldn't list " + p.Steps[now.Level].Name +
			"; neither a migration nor a trigger may change that table"}
	}
	return err
}

// Take runs the step and notes it as taken. It does nothing if the step is noted already.
func (step Step) Take(s Script) error {
	// Tools that compare schemas, such as drizzle-kit, leave tables named libsql_* alone.
	err := s.Exec(`CREATE TABLE IF NOT EXISTS libsql_migrations(name TEXT PRIMARY KEY, applied_at TEXT NOT NULL) WITHOUT ROWID`)
	if err != nil {
		return err
	}
	noted, err := s.Query(`INSERT OR IGNORE INTO libsql_migrations VALUES (?, datetime()) RETURNING 1`, step.Name)
	if err != nil || len(noted) == 0 {
		return err
	}
	return s.Exec(step.SQL)
}

// An Order is the body of a call.Migrate request. The writer first brings the tenant up to its plan.
type Order struct {
	Skip   string `json:"skip,omitempty"`    // a step's name: note it without running it
	DryRun string `json:"dry_run,omitempty"` // SQL to run and drop
}

// ReadOrder decodes the body of a call.Migrate request. The answer is an api.MigrationResult as JSON.
func ReadOrder(b []byte) (o Order, err error) {
	err = decode(b, "an order to migrate", &o)
	return o, err
}
