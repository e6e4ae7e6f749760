package sqlite

import (
	"paddock/internal/base/hrana"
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

// judgeQuotes returns the step to run in place of one that may define something: see [alter.JudgeQuotes].
func (c *Conn) judgeQuotes(step *hrana.Step) (*hrana.Step, error) {
	if c.quoting != core.TextInSchema || !alter.StoresExpressions(step.SQL.Text) {
		return step, nil
	}
	judged := *step
	var err error
	judged.SQL.Text, err = alter.JudgeQuotes(c.runText, step.SQL.Text)
	return &judged, err
}

func (h *host) Quoting() core.Quoting {
	if s := h.guard.running; s != nil && s.rereads {
		return TextAnywhere
	}
	return h.quoting
}
