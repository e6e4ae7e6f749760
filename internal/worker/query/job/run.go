package job

import (
	"errors"
	"fmt"
	"strings"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/sqlite"
)

// ErrNeedsRoom means that the result is over [Order.Room]. Nothing was changed.
var ErrNeedsRoom = &api.Error{Code: "NEEDS_ROOM", Message: "the result must wait for those before it"}

// ErrAsleep answers [Order.IfOpen]. Nothing was done.
var ErrAsleep = &api.Error{Code: "ASLEEP", Message: "the tenant has gone to sleep"}

// A Schema is how one tenant stands to its group's migrations.
type Schema struct {
	Group string
	Level int    // how many it has
	Lacks string // the name of the next, if there is one
	Why   string // it hasn't taken that
	Free  bool   // it follows none, as a branch doesn't
}

// Behind says whether a tenant lacks a migration that there was when the query began.
func (j *Job) Behind(s Schema) bool { return !s.Free && s.Level < j.Migrations[s.Group] }

// admit refuses a tenant whose numbers may be in other units than the rest's.
func (j *Job) admit(s Schema) error {
	switch {
	case j.AnySchema || s.Free || s.Level == j.Migrations[s.Group]:
		return nil
	case j.Behind(s):
		return api.Errorf(api.WrongSchema, "the tenant lacks the migration %s, %s. If the SQL is right either way, use --any-schema", s.Lacks, s.Why)
	}
	return api.Errorf(api.WrongSchema, "the tenant has a migration that was added after the query began. Run it again from the start")
}

// Run does the job on one tenant, and returns the fields of its [Line]. An *api.Error is that tenant's own
// failure. A fix needs the write turn, and its caller commits it.
func (o Order) Run(s *engine.Script, schema Schema) (fields []byte, err error) {
	r := &result{Order: o, limits: s.Limits()}
	if o.Key != "" {
		fields, err = o.fix(s, schema, r)
	} else if err = o.admit(schema); err == nil {
		_, err = o.execute(s, r)
		fields = r.fields()
	}
	if o.Behind(schema) {
		fields = hrana.AppendString(append(fields, `,"lacks":`...), schema.Lacks)
	}
	return fields, asFailure(err)
}

func (j *Job) execute(s *engine.Script, r *result) (changes int64, _ error) {
	for _, statement := range j.Statements {
		changed, err := s.Execute(r, statement.SQL, j.Args[:statement.Args]...)
		if err != nil {
			return 0, err
		}
		changes += changed
	}
	return changes, nil
}

func asFailure(err error) error {
	if e, own := errors.AsType[*hrana.Error](err); own {
		return &api.Error{Code: api.Code(e.Code), Message: strings.TrimPrefix(e.Message, e.Code+": ")}
	}
	return err
}

// keyTable has the fixes that a database's content has had. So a key is committed with its changes, and goes where they go:
// into forks, exports and backups, and away with a restore to before them. Tools that compare schemas leave libsql_* alone.
const keyTable = sqlite.FixTable

const createKeys = `CREATE TABLE IF NOT EXISTS main.` + keyTable +
	`(key TEXT PRIMARY KEY, digest TEXT NOT NULL, changes INTEGER NOT NULL, applied_at TEXT NOT NULL) WITHOUT ROWID`

// Recall returns the fields for a tenant that has had the fix, or else nil. It only reads.
func (j *Job) Recall(s *engine.Script) ([]byte, error) {
	rows, err := s.Query(`SELECT 1 FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE`, keyTable)
	if len(rows) > 0 && err == nil {
		rows, err = s.Query(`SELECT digest IS ?, CAST(changes AS INTEGER) FROM main.`+keyTable+` WHERE key = ?`, j.Digest, j.Key)
	}
	if len(rows) == 0 || err != nil {
		return nil, asFailure(err)
	}
	if rows[0][0] != int64(1) {
		return nil, api.Errorf(api.KeyReused, "the tenant has had a fix with the key %s, and other SQL or arguments. Give a new fix a new key", j.Key)
	}
	changes, _ := rows[0][1].(int64)
	return fmt.Appendf(new(result).fields(), `,"changes":%d,"already":true`, changes), nil
}

func (j *Job) fix(s *engine.Script, schema Schema, r *result) ([]byte, error) {
	fields, err := j.Recall(s)
	if fields != nil {
		return fields, nil
	}
	if err == nil {
		err = j.admit(schema)
	}
	do := func(sql string, args ...any) (first any) {
		var rows [][]any
		if err == nil {
			rows, err = s.Query(sql, args...)
		}
		if len(rows) > 0 {
			first = rows[0][0]
		}
		return first
	}
	const otherKeys = `SELECT json_group_object(quote(key), quote(digest) ORDER BY key) FROM main.` + keyTable + ` WHERE key IS NOT ?`
	const ownKey = `SELECT CAST(digest AS TEXT) FROM main.` + keyTable + ` WHERE key = ?`
	var changes int64
	do(`BEGIN IMMEDIATE`)
	do(createKeys)
	before := do(otherKeys, j.Key)
	if err == nil {
		changes, err = j.execute(s, r)
	}
	do(`INSERT INTO main.`+keyTable+`(key, digest, changes, applied_at) VALUES (?, ?, ?, datetime())`, j.Key, j.Digest, changes)
	if (do(otherKeys, j.Key) != before || do(ownKey, j.Key) != j.Digest) && err == nil {
		err = api.Errorf(api.Conflict, "neither a fix nor a trigger may change the table %s", keyTable)
	}
	do(`COMMIT`)
	return fmt.Appendf(r.fields(), `,"changes":%d`, changes), err
}
