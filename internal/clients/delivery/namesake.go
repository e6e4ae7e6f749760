package delivery

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"paddock/api"
	"paddock/internal/base/sqlcall"
)

var noStatements = []byte(sqlcall.NoStatements)

// mayReachNamesake says whether r could be applied, and then be sent again to a later tenant of the
// same name, which has no receipt for it. A tenant's own token rules that out, and so does a lease
// that the caller gave, or a transaction's baton. A refusal of that would come as a 200, and never correct an old lease.
func (r *Request) mayReachNamesake() bool {
	return r.Kind.sql() && r.Upload == nil && strings.HasPrefix(r.Token, api.AdminTokenPrefix) &&
		r.Tenant != "" && !strings.Contains(r.Tenant, api.LeaseSeparator) && !r.SQL.InTransaction() && r.SQL.Purpose != sqlcall.CheckToken
}

// sendToOneTenant names a lease that the tenant had before any attempt could run, so that a tenant
// born later refuses them all (E6).
func (s *Sender) sendToOneTenant(ctx context.Context, r *Request) (Reply, error) {
	name := r.Tenant
	send := func() (Reply, error) {
		r.Tenant = api.LeaseName(name, r.Lease)
		r.Path = SQLPath(r.Tenant, r.Kind)
		return s.retry(ctx, r)
	}
	if r.Lease != 0 {
		reply, err := send()
		if api.CodeOf(err) != api.TenantNotFound || errors.Is(err, ErrOutcomeUnknown) {
			return reply, err
		}
	}
	now, err := s.retry(ctx, &Request{
		Kind: Pipeline, Method: http.MethodPost, Path: SQLPath(name, Pipeline),
		Tenant: name, Token: r.Token, Writer: r.Writer, Body: noStatements, Patience: r.Patience, harmless: true, began: r.began,
	})
	if err != nil {
		return now, err
	}
	r.Lease, r.Writer = now.Lease, now.WriterURL
	return send()
}
