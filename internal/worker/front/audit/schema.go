package audit

import (
	"paddock/api"
	"paddock/internal/base/redact"
)

// BeginSchema is [Log.Admit] and [Log.Begin] for a commit that changes a tenant's schema. Its result is [Log.End].
func (l *Log) BeginSchema(e api.AuditEvent) (end func(status int), _ error) {
	if err := l.Admit(); err != nil {
		return nil, err
	}
	e.Action, e.Detail, e.User = "SCHEMA", redact.Tokens(e.Detail), redact.Tokens(e.User)
	begun := l.Begin(e)
	return func(status int) {
		e.Status = status
		l.End(begun, e)
	}, nil
}
