package tenant

import (
	"errors"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/worker/replication"
)

var errLimitsChanged = errors.New("the tenant's limits changed while the request ran")

func (a *attempt) authorize() error {
	if err := a.checkSource(); err != nil {
		return err
	}
	switch g := a.Grant; {
	case a.Op == call.RollBack: // the engine checks its baton
		return nil
	case a.Meant != 0 && a.Meant < a.t.born:
		return call.Refuse(api.TenantNotFound, "the tenant that had lease %d was deleted, and another has its name", a.Meant)
	case a.Meant > a.t.tenure.Route().Lease: // its caller may take it for a txid, and the present for the past
		return call.Refuse(api.TenantNotFound, "the tenant has had no lease %d. To read txid %[1]d, write %s", a.Meant, api.Point{AtTXID: new(uint64(a.Meant))}.Name(a.Tenant))
	case g.ByName() && a.predatesTenant():
		return &call.Refusal{Code: api.TenantNotFound, Message: "the tenant was deleted, and another has its name", Route: a.t.tenure.Route()}
	case g.Admin && (g.ID == lease.TenantID{} || g.ID == a.t.id):
		return nil
	case g.Admin:
		return replication.ErrNoTenant
	case !a.Op.SQL():
		return call.Refuse(api.Forbidden, "this call needs the admin token")
	}
	return a.Grant.Check(a.t.settings.Load().Validity(a.t.id))
}

// checkSource refuses a named token, an admin token or a key that has ended since a worker took the request.
func (a *attempt) checkSource() error {
	if err := a.host.cfg.Tokens.Recheck(a.source()); err != nil {
		return call.AsRefusal(err)
	}
	return nil
}

// predatesTenant says whether the request may be meant for an earlier tenant of the name, and could
// harm this one. A tenant that was born under the first lease had none before it.
func (a *attempt) predatesTenant() bool {
	return a.t.born > 1 && a.Seen <= a.t.born && a.Op != call.Show && a.Op != call.Export
}

// recheck comes before a request's record. A change of settings takes no turn, so it may have passed the request.
func (a *attempt) recheck() error {
	now := a.t.settings.Load()
	if now == a.settings {
		return a.checkSource()
	}
	if a.Op.SQL() && now.Limits != a.settings.Limits && !a.sql.Continues() {
		return errLimitsChanged // it will be sent again
	}
	return a.authorize()
}

// mayShow comes before an answer that has no record, which may hold what was written after a revocation.
func (a *attempt) mayShow() error {
	if a.doubt {
		return nil
	}
	if a.t.settings.Load() == a.settings {
		return a.checkSource()
	}
	return a.authorize()
}
