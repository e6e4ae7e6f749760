package sqlite

import (
	"cmp"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/alter"
	"paddock/internal/worker/engine/sqlite/core"
)

// Where [Conn.AllowQuoted] may let a statement have strings in double quotes.
const (
	TextInDefinitions = core.TextInDefinitions
	TextAnywhere      = core.TextAnywhere
)

// AllowQuoted applies to c's statements until the result is called.
func (c *Conn) AllowQuoted(q core.Quoting) (end func()) {
	was := c.quoting
	c.quoting = max(was, q)
	return func() { c.quoting = was }
}

// BearQuoted applies to c's queries until the result is called. One that fails for a string in double quotes is prepared again,
// and may then have those. So all others keep their place in the cache.
func (c *Conn) BearQuoted() (end func()) {
	was := c.quoting
	c.bearsQuoted = true
	return func() { c.bearsQuoted, c.quoting = false, was }
}

// BearsQuoted says whether [Conn.BearQuoted] applies.
func (c *Conn) BearsQuoted() bool { return c.bearsQuoted }

// prepare returns the statement for sql, and makes it the running one. The caller calls finish.
func (c *Conn) prepare(sql []byte) (*stmt, error) {
	s, err := c.prepareAsAllowed(sql)
	if err == nil || !c.bearsQuoted || c.broken || c.cause != nil {
		return s, err
	}
	if _, quoted := alter.QuotedText(c.translate(err)); !quoted {
		return s, err
	}
	c.finish()
	c.quoting = TextAnywhere
	return c.prepareAsAllowed(sql)
}

// maxJudgedLater bounds the memory for [Conn.JudgeLater]. Further definitions fail only when they are used.
const maxJudgedLater = 1000

// JudgeLater applies to c's statements until the result is called. A view or a trigger that precedes its table is noted in
// early. If it has a string in double quotes, the statement that brings its table fails, where it would leave it broken.
func (c *Conn) JudgeLater(early map[string]bool) (end func()) {
	c.guard.dumped = early
	return func() { c.guard.dumped = nil }
}

// judgeQuotes returns the step to run in place of one that may define something: see [alter.JudgeQuotes].
func (c *Conn) judgeQuotes(step *sqlcall.Step) (*sqlcall.Step, error) {
	if c.quoting != core.TextInSchema || !alter.StoresExpressions(step.SQL.Text) {
		return step, nil
	}
	judged := *step
	err := c.keepingChanges(func() (err error) {
		judged.SQL.Text, err = alter.JudgeQuotes(c.runText, step.SQL.Text)
		return err
	})
	if c.guard.dumped != nil && err == nil && len(c.guard.dumped) < maxJudgedLater {
		if id := alter.Unjudged(judged.SQL.Text); id != "" {
			c.guard.dumped[id] = true
		}
	}
	return &judged, err
}

// keepingChanges runs a check that may explain a write, which resets changes().
func (c *Conn) keepingChanges(check func() error) error {
	session := *c.on.Session
	err := check()
	if c.broken || c.on.Session.Changes == session.Changes {
		return err
	}
	*c.on.Session = session
	return cmp.Or(err, c.safely(c.adoptSession))
}

// KeepingNames runs a statement that defines something. It lets that turn no stored name into text, unless the caller has a watch of its own:
// see [alter.Names]. Afterwards it stores what is [alter.Restored].
func (c *Conn) KeepingNames(stmt []byte, watched bool, run func() (sqlcall.Effect, error)) (effect sqlcall.Effect, _ error) {
	run = c.keepingDeclared(stmt, run)
	var names alter.Names
	waiting, err := alter.Waiting(c.runText, stmt)
	if err == nil && !watched {
		err = c.keepingChanges(func() (err error) {
			names, err = alter.WatchNames(c.runText, stmt)
			return err
		})
	}
	if err != nil {
		return effect, err
	}
	if !names.Threatened() && len(waiting) == 0 {
		return run()
	}
	return effect, c.asOne(func() error {
		if _, err := run(); err != nil {
			return err
		}
		if names.Threatened() {
			if err := c.CheckNames(names); err != nil {
				return err
			}
		}
		return c.restoreQuotes()
	})
}

// restoreQuotes goes on while it finds any, since a view may name a column that another has only by its own text.
func (c *Conn) restoreQuotes() error {
	for {
		restored, err := alter.Restored(c.runText, c.guard.dumped)
		if err = c.rewrite(restored, err); err != nil || len(restored) == 0 {
			return err
		}
	}
}

// CheckNames ends a watch.
func (c *Conn) CheckNames(names alter.Names) error { return c.rewrite(names.Check()) }

// rewrite changes definitions in place, since making one again would drop a view's triggers, or reorder a table's.
func (c *Conn) rewrite(requoted []alter.Definition, err error) error {
	if err != nil || len(requoted) == 0 {
		return err
	}
	var sql ownSQL = "PRAGMA writable_schema = ON"
	for _, d := range requoted {
		sql += ownf("; UPDATE main.sqlite_schema SET sql = %s WHERE type = %s AND name = %s", d.SQL, d.Type, d.Name)
	}
	// The view makes SQLite raise the schema's cookie.
	sql += "; PRAGMA writable_schema = RESET; CREATE VIEW main.libsql_requoted AS SELECT 1; DROP VIEW main.libsql_requoted"
	return c.asOne(func() error {
		return c.safely(func() error { return c.define(sql) })
	})
}

func (h *host) Quoting() core.Quoting {
	if s := h.guard.running; s != nil && s.rereads {
		return TextAnywhere
	}
	return h.quoting
}
