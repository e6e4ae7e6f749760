package migrate

import (
	"context"
	"encoding/json"
	"reflect"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
)

// An Order is the body of a call.Migrate request. It asks for at most one thing. With none, the
// writer only brings the tenant up to the plan.
type Order struct {
	Skip    string                 `json:"skip,omitempty"` // a step's name: count it without running it
	Release *api.ReleaseMigrations `json:"release,omitempty"`
	Examine bool                   `json:"examine,omitempty"` // only read its tables
	Tell    bool                   `json:"tell,omitempty"`    // only answer with a Told
	Foresee *Plan                  `json:"foresee,omitempty"` // only tell whether this plan would leave it unplaced
	DryRun  string                 `json:"dry_run,omitempty"` // SQL to run and drop
	Then    []string               `json:"then,omitempty"`    // more, with DryRun
	// Group is the one that the tenant must be in. Its name may have passed to a tenant of another.
	Group string `json:"group,omitempty"`
	// Revision is that of the plan in which the order's names were found, or that a sweep follows. The writer must have heard of it.
	Revision uint64 `json:"revision,omitempty"`
}

// Told is what a writer tells of one tenant.
type Told struct {
	Progress Progress `json:"progress"`
	Waiting  bool     `json:"waiting"`             // as [Local.Migrating] counts it
	Preview  *Preview `json:"foresight,omitempty"` // the only answer to Foresee
}

// ReadOrder decodes the body of a call.Migrate request. The answer is an api.MigrationResult as JSON, but for Tell and Foresee.
func ReadOrder(b []byte) (o Order, err error) {
	err = decode(b, "an order to migrate", &o)
	return o, err
}

// IsSweep says whether a request is a sweep's, which asks for nothing but the plan.
func IsSweep(req *call.Request) bool {
	if req.Op != call.Migrate {
		return false
	}
	o, err := ReadOrder(req.Body)
	return err == nil && reflect.DeepEqual(o, Order{Group: o.Group, Revision: o.Revision})
}

// order has a tenant's writer carry out o.
func (f *Fleet) order(ctx context.Context, tenant string, o Order) (api.MigrationResult, error) {
	return send[api.MigrationResult](ctx, f, tenant, o)
}

func send[T any](ctx context.Context, f *Fleet, tenant string, o Order) (result T, err error) {
	if err := checkTenant(tenant); err != nil {
		return result, err
	}
	o.Group = f.group
	grant := call.Grant{Admin: true, ReadOnly: o.DryRun != "" || o.Tell || o.Foresee != nil} // so that their outcomes are never unknown
	grant.Source = call.SourceOf(ctx)
	answer, err := f.Router.Serve(ctx, &call.Request{Tenant: tenant, Op: call.Migrate, Grant: grant, Body: encode(o)})
	if err == nil {
		err = json.Unmarshal(answer.Body, &result)
	}
	return result, err
}

func checkTenant(name string) error {
	if !lease.ValidName(name) {
		return api.Errorf(api.BadRequest, "%q can't be a tenant's name", name)
	}
	return nil
}
