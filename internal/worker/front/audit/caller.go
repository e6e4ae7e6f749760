package audit

import (
	"cmp"
	"net"
	"net/http"

	"paddock/api"
	"paddock/internal/base/redact"
	"paddock/internal/base/trace"
	"paddock/internal/cluster/token"
)

const (
	// MaxDetail is how many bytes of a request an event keeps.
	MaxDetail = 1 << 10
	maxPath   = 200
)

// A Caller is whoever sent a request.
type Caller struct {
	token.Claims
	From    net.Addr
	Request trace.ID
}

// Event returns one that the caller has caused. If the call names no tenant, it is about that of the token.
func (c Caller) Event(action, tenant, detail string, status int) api.AuditEvent {
	host, _, _ := net.SplitHostPort(c.From.String())
	action, tenant, detail = redact.Tokens(action), redact.Tokens(cmp.Or(tenant, c.Tenant)), redact.Tokens(detail)
	return api.AuditEvent{
		Token: c.Who(), Subject: c.Subject, From: host, Status: status, Detail: detail, RequestIDs: c.Request.String(),
		Action: action[:min(len(action), maxPath)], Tenant: tenant[:min(len(tenant), maxPath)],
	}
}

// Denied says whether an HTTP status refuses a token.
func Denied(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}
