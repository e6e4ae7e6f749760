package audit

import (
	"net/http"

	"paddock/api"
	"paddock/internal/base/redact"
)

const schemaAction = "SCHEMA"

func ofSchema(e api.AuditEvent) api.AuditEvent {
	e.Action, e.Detail, e.User = schemaAction, redact.Tokens(e.Detail), redact.Tokens(e.User)
	return e
}

// AddSchema is [Log.Add] for a commit that has changed a tenant's schema.
func (l *Log) AddSchema(e api.AuditEvent) {
	e.Status = http.StatusOK
	l.Add(ofSchema(e))
}

// BeginSchema is [Log.Admit] and [Log.Begin] for a commit that changes a tenant's schema. Its result is [Log.End].
func (l *Log) BeginSchema(e api.AuditEvent) (end func(status int), _ error) {
	if err := l.Admit(); err != nil {
		return nil, err
	}
	e = ofSchema(e)
	begun := l.Begin(e)
	return func(status int) {
		e.Status = status
		l.End(begun, e)
	}, nil
}
