package engine

import (
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite"
)

// Exec runs statements up to the first error, as the tools for migrations do. They must not leave a
// transaction open. If they have none of their own they share one, so that deferred foreign keys
// are judged at the end. Dropping a table deletes no row of another: see [alter.Drops] and [alter.Actions].
// It takes at most one watcher.
func (s *Script) Exec(sql string, watcher ...sqltext.Watcher) error {
	s.exec.migrating = true
	defer func() { s.exec.migrating = false }()
	drops, wrap := alter.WatchDrops(s.scan, []byte(sql)), !needsAutocommit([]byte(sql))
	var actions alter.Actions
	names, err := alter.WatchNames(s.scan, []byte(sql))
	if err != nil {
		return err
	}
	for stmt, rest := sqltext.Cut([]byte(sql)); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		if wrap {
			if err := s.wrap(stmt); err != nil {
				return err
			}
		}
		if err := drops.Before(stmt); err != nil {
			return err
		}
		run := func() (int64, error) {
			before := s.changes
			err := s.execSparing(stmt, actions.Barred(stmt))
			return s.changes - before, err
		}
		if len(watcher) > 0 {
			err = watcher[0](stmt, run)
		} else {
			_, err = run()
		}
		if err != nil {
			return err
		}
	}
	if !wrap && s.exec.state.Inside() {
		return errLeftOpen
	}
	if err := drops.Check(); err != nil {
		return err
	}
	if err := s.checkNames(names); err != nil {
		return err
	}
	return s.commit()
}

// ExecLeniently is Exec for a migration that was stored under release 0.4.0's rule. If it opens as a dump does, its
// definitions may have strings in double quotes.
func (s *Script) ExecLeniently(sql string, watcher ...sqltext.Watcher) error {
	s.exec.lenient = true
	defer func() { s.exec.lenient = false }()
	return s.Exec(sql, watcher...)
}

func (s *Script) checkNames(names alter.Names) error {
	if names.Idle() {
		return nil
	}
	defer s.exec.chance.EndStatement() // it may add a row to sqlite_schema
	return s.exec.conn.CheckNames(names)
}

var errUnsaidKeys = sqlite.NewError("SQLITE_CONSTRAINT", "a foreign key's ON DELETE or ON UPDATE would change rows, which a tool that leaves foreign keys off "+
	"would keep. Begin the migration, before any BEGIN, with PRAGMA foreign_keys=OFF to keep them, or with PRAGMA foreign_keys=ON to change them")

func (s *Script) execSparing(stmt []byte, sparing bool) error {
	s.sparing = sparing
	defer func() { s.sparing = false }()
	return s.step(stmt)
}

// needsAutocommit says whether a script has a statement that controls transactions, or can't run in one.
func needsAutocommit(script []byte) bool {
	for stmt, rest := sqltext.Cut(script); stmt != nil; stmt, rest = sqltext.Cut(rest) {
		switch sqltext.Classify(stmt) {
		case sqltext.Begin, sqltext.BeginWrite, sqltext.BeginReadOnly, sqltext.Commit, sqltext.Rollback, sqltext.Savepoint:
			return true
		}
		if sqltext.Starts(stmt, "vacuum") {
			return true
		}
	}
	return false
}

// wrap opens or ends the shared transaction before a statement. Inside one, setting foreign_keys
// would do nothing, and turning defer_foreign_keys off would forget the keys that are broken.
func (s *Script) wrap(stmt []byte) error {
	switch pragma, sets := sqltext.PragmaOf(stmt); {
	case sets && (pragma == "foreign_keys" || pragma == "defer_foreign_keys"):
		return s.commit()
	case s.exec.state.Inside():
		return nil
	}
	return s.step([]byte("BEGIN IMMEDIATE"))
}

func (s *Script) commit() error {
	if !s.exec.state.Inside() {
		return nil
	}
	return s.step([]byte("COMMIT"))
}

func (s *Script) step(stmt []byte) error {
	effect, err := s.exec.statement(&sqlcall.Step{SQL: sqlcall.SQL{Text: stmt, HasText: true}, SkipRows: true}, sqlite.NoRows{})
	s.changes += effect.Affected
	return err
}

// scan is an [alter.Conn].
func (s *Script) scan(sql string, each alter.EachRow) error {
	_, err := s.exec.statement(&sqlcall.Step{SQL: sqlcall.SQL{Text: []byte(sql), HasText: true}}, each)
	return err
}
