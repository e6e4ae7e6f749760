package delivery

import (
	"strings"

	"paddock/api"
)

const maxRoutes = 1 << 18

// A TenantKey stands for a tenant: by its name, or by the token if the request has none.
type TenantKey struct{ name, token string }

// TenantKey returns that of an SQL request.
func (r *Request) TenantKey() TenantKey {
	if name, _, _ := strings.Cut(r.Tenant, api.LeaseSeparator); name != "" {
		return TenantKey{name: name}
	}
	return TenantKey{token: r.Token}
}

// A route is what a tenant's last answer said of it. It is only a hint.
type route struct {
	writerURL string
	lease     uint64
	standbys  Standbys
}

// recallRoute gives an SQL request its tenant's route, unless its caller has chosen a writer.
func (s *Sender) recallRoute(r *Request) {
	if r.Kind.sql() && r.Writer == "" {
		r.recalled, _ = s.routes.Get(r.TenantKey())
		r.Writer, r.Lease, r.Standbys = r.recalled.writerURL, r.recalled.lease, r.recalled.standbys
	}
}

// learnRoute takes in how a request has ended.
func (s *Sender) learnRoute(r *Request, reply *Reply, err error) {
	switch now := (route{reply.WriterURL, reply.Lease, r.Standbys}); {
	case !r.Kind.sql():
	case err == nil && (reply.Writer != "" || reply.WriterURL != "") && now != r.recalled:
		s.routes.Put(r.TenantKey(), now)
	case err != nil && r.Upload != nil && r.recalled.writerURL != "": // it had one attempt, perhaps at an address that has changed hands
		s.routes.Put(r.TenantKey(), route{lease: r.recalled.lease})
	}
}
