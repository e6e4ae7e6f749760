package job

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"paddock/api"
	"paddock/internal/base/jsonstr"
	"paddock/internal/base/sqlcall"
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

	Amendments int // of those that it has
}

// Behind says whether a tenant lacks a migration that there was when the query began.
func (j *Job) Behind(s Schema) bool { return !s.Free && s.Level < j.Migrations[s.Group] }

// admit refuses a tenant whose numbers may be in other units than the rest's.
func (j *Job) admit(s Schema) error {
	switch {
	case j.AnySchema || s.Free || s.Level == j.Migrations[s.Group] && s.Amendments == j.Amendments[s.Group]:
		return nil
	case j.Behind(s):
		return api.Errorf(api.WrongSchema, "the tenant lacks the migration %s, %s. If the SQL is right either way, use --any-schema", s.Lacks, s.Why)
	}
	return api.Errorf(api.WrongSchema, "the tenant has a migration that was added or amended after the query began. Run it again from the start")
}

// Run does the job on one tenant, and returns the fields of its [Line]. An *api.Error is that tenant's own
// failure. A fix needs the write turn, and its caller commits it.
func (o Order) Run(s *engine.Script, schema Schema) (fields []byte, err error) {
	r := &result{Order: o, script: s}
	if o.Key != "" {
		fields, err = o.fix(s, schema, r)
	} else if err = o.admit(schema); err == nil {
		_, err = o.execute(s, r)
		fields = r.fields()
	}
	if o.Behind(schema) {
		fields = jsonstr.AppendText(append(fields, `,"lacks":`...), schema.Lacks)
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
	if e, own := errors.AsType[*sqlcall.Error](err); own {
		return &api.Error{Code: api.Code(e.Code), Message: strings.TrimPrefix(e.Message, e.Code+": ")}
	}
	return err
}

// A had is what a database's content remembers of a fix. It is committed with the fix's changes, and goes where they go:
// into forks, exports, dumps and backups, and away with a restore to before them.
type had struct {
	digest  string // and after a space, the run that applied it, if that is known
	changes int64
}

// readKeys returns the fixes that a database has had, by their keys, and the table for the next one.
func readKeys(s *engine.Script) (keys map[string]had, table string, _ error) {
	names := sqlite.FixTables
	found, err := s.Query(`SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name COLLATE NOCASE IN (?, ?)`, names[0], names[1])
	keys, table = map[string]had{}, sqlite.FixTables[1]
	for i := 0; err == nil && i < len(found); i++ {
		var rows [][]any
		table = fmt.Sprint(found[i][0])
		rows, err = s.Query(`SELECT key, digest, CAST(changes AS INTEGER) FROM main.` + table)
		for _, row := range rows {
			changes, _ := row[2].(int64)
			keys[fmt.Sprint(row[0])] = had{fmt.Sprint(row[1]), changes}
		}
	}
	return keys, table, err
}

// Recall returns the fields for a tenant that has had the fix, or else nil. It only reads.
func (j *Job) Recall(s *engine.Script) ([]byte, error) {
	keys, _, err := readKeys(s)
	if err != nil {
		return nil, asFailure(err)
	}
	return j.recall(keys)
}

func (j *Job) recall(keys map[string]had) ([]byte, error) {
	earlier, found := keys[j.Key]
	if !found {
		return nil, nil
	}
	digest, run, _ := strings.Cut(earlier.digest, " ")
	if digest != j.Digest {
		return nil, api.Errorf(api.KeyReused, "the tenant has had a fix with the key %s, and other SQL or arguments. Give a new fix a new key", j.Key)
	}
	when := "already"
	if run != "" && run == j.RunID {
		when = "recalled"
	}
	return fmt.Appendf(new(result).fields(), `,"changes":%d,%q:true`, earlier.changes, when), nil
}

func (j *Job) fix(s *engine.Script, schema Schema, r *result) ([]byte, error) {
	keys, table, err := readKeys(s)
	if err != nil {
		return nil, err
	}
	if fields, err := j.recall(keys); fields != nil || err != nil {
		return fields, err
	}
	err = j.admit(schema)
	do := func(sql string, args ...any) {
		if err == nil {
			_, err = s.Query(sql, args...)
		}
	}
	var changes int64
	do(`BEGIN IMMEDIATE`)
	do(sqlite.CreateFixTable(table))
	if err == nil {
		changes, err = j.execute(s, r)
	}
	digest := strings.TrimSpace(j.Digest + " " + j.RunID)
	do(`INSERT INTO main.`+table+`(key, digest, changes, applied_at) VALUES (?, ?, ?, datetime())`, j.Key, digest, changes)
	keys[j.Key] = had{digest, changes}
	var after map[string]had
	if err == nil {
		after, _, err = readKeys(s)
	}
	if err == nil && !maps.Equal(after, keys) {
		err = api.Errorf(api.Conflict, "neither a fix nor a trigger may change the table %s", table)
	}
	do(`COMMIT`)
	return fmt.Appendf(r.fields(), `,"changes":%d`, changes), err
}
