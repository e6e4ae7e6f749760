package engine

import (
	"context"

	"paddock/internal/worker/engine/sqlite"
)

// Try is a dry run of [Database.Update], which adds nothing to the tenant's usage.
func (d *Database) Try(ctx context.Context, fn func(*Script) error) error {
	_, err := d.Update(ctx, func(s *Script) error {
		s.exec.req.tab.trial = true
		return fn(s)
	}, nil)
	return err
}

// Reconnect has the script go on as a new one would begin, with no settings or temporary tables. It keeps its
// changes. No transaction may be open.
func (s *Script) Reconnect() {
	s.exec.closeConn()
	s.exec.vars = sqlite.Session{}
}
