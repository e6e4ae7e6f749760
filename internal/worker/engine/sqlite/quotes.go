package sqlite

import "paddock/internal/worker/engine/sqlite/core"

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

// Compile returns the error, if any, of preparing sql.
func (c *Conn) Compile(sql []byte) error {
	return c.safely(func() error {
		_, err := c.prepare(sql)
		c.finish()
		return err
	})
}

func (h *host) Quoting() core.Quoting {
	if s := h.guard.running; s != nil && s.rereads {
		return max(h.quoting, core.TextInRereading)
	}
	return h.quoting
}
