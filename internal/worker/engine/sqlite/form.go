package sqlite

import (
	"bytes"
	"strconv"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// statement returns what to run for a step, with an argument for each parameter, and makes it the running
// statement. If it can, it takes the step's [sqltext.Form], which far more requests have in common than its text.
// The two may get different plans, so the choice must not depend on what the connection has run before. The caller calls finish.
func (c *Conn) statement(step *sqlcall.Step) (_ *stmt, filled []sqlcall.Arg, _ error) {
	sql := step.SQL.Text
	if s := c.cached(sql); s != nil && s.asWritten {
		c.guard.running = s
		return s, nil, nil
	}
	if kind := sqltext.Classify(sql); (kind == sqltext.Query || kind == sqltext.Insert || kind == sqltext.Modify) && c.mayShare(sql) &&
		len(step.NamedArgs) == 0 && c.form.Take(sql, c.indexed()) && c.form.Args == len(step.Args) && c.formPays(sql, kind) {
		s, err := c.prepare(c.form.Text)
		if err == nil && !s.namesComment && s.limited == nil && len(s.params) == len(c.form.Slots) && (s.Shared() || !c.formMustBeShared(kind)) {
			return s, c.fillSlots(step.Args), nil
		}
		if c.broken || c.cause != nil {
			return nil, nil, err
		}
		c.finish()
	}
	s, err := c.prepare(sql)
	if err == nil && len(step.Args) == len(s.params) { // or else other arguments might have got the form
		s.asWritten = true
	}
	return s, nil, err
}

// formPays says whether the form is worth preparing. It only saves the work of finding out again that one can't be shared.
func (c *Conn) formPays(sql []byte, kind sqltext.Kind) bool {
	if bytes.Equal(c.form.Text, sql) {
		return false
	}
	return !c.formMustBeShared(kind) || !c.stmts.private.has(c.form.Text, c.ownerOf(c.form.Text))
}

// formMustBeShared says whether the form is otherwise dearer to run than its text. That of a query on a virtual table isn't
// shared, and SQLite would prepare it again for each run if a literal such as its LIMIT were taken out.
func (c *Conn) formMustBeShared(kind sqltext.Kind) bool {
	return c.schema.virtual && kind == sqltext.Query && len(c.form.Slots) != c.form.Args
}

// fillSlots returns the form's arguments. The result isn't nil.
func (c *Conn) fillSlots(given []sqlcall.Arg) []sqlcall.Arg {
	args := c.argsRoom(len(c.form.Slots))
	for i, slot := range c.form.Slots {
		switch v, literal := &args[i].Value, slot.Literal; {
		case literal == nil:
			*v = given[slot.Arg].Value
		case literal[0] != '\'':
			v.Type = sqlcall.Integer
			v.Int, _ = strconv.ParseInt(string(literal), 10, 64) // it is known to fit
		default:
			if v.Type, v.Bytes = sqlcall.Text, literal[1:len(literal)-1]; bytes.IndexByte(v.Bytes, '\'') >= 0 {
				v.Bytes = bytes.ReplaceAll(v.Bytes, []byte("''"), []byte("'"))
			}
		}
	}
	return args
}

// argsRoom returns so many nulls, which last until the statement ends.
func (c *Conn) argsRoom(count int) []sqlcall.Arg {
	if c.args == nil || count > cap(c.args) {
		c.args = make([]sqlcall.Arg, count)
	}
	c.args = c.args[:count]
	return c.args
}

// forgetArgs lets go of the request that they point into.
func (c *Conn) forgetArgs() {
	const keptArgs = 256
	clear(c.args)
	clear(c.form.Slots)
	c.args, c.form.Slots = c.args[:0], c.form.Slots[:0]
	if max(cap(c.args), cap(c.form.Slots)) > keptArgs {
		c.args, c.form = nil, sqltext.Form{}
	}
}
