package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/worker/keys"
)

const keyCheckWait = 2 * time.Second

// CheckKey says whether a tenant could be woken with its key now, or whether a name that has no tenant was shredded. It wakes nobody.
func (t *Tenants) CheckKey(ctx context.Context, name string) (api.KeyCheck, error) {
	described, record, err := t.tenantKey(ctx, name)
	if api.CodeOf(err) == api.TenantNotFound {
		records, unread := t.keysOf(ctx, name)
		if at := shreddedAt(records); unread == nil && !at.IsZero() {
			if kept, unread := t.kept(ctx, name); unread != nil || len(kept) > 0 { // a later, plain tenant, which can be brought back
				return api.KeyCheck{}, cmp.Or(unread, err)
			}
			converted := slices.ContainsFunc(records, func(r keys.Record) bool { return r.Converted })
			return api.KeyCheck{TenantKey: api.TenantKey{Tenant: name}, State: api.KeyShredded, ShreddedAt: at, PlainBefore: converted}, nil
		}
		return api.KeyCheck{}, cmp.Or(unread, err)
	}
	check := api.KeyCheck{TenantKey: described}
	if described.Encryption == "" {
		return check, err
	}
	if err == nil {
		trying, cancel := context.WithTimeout(ctx, keyCheckWait)
		defer cancel()
		err = t.Fleet.Ring.Probe(trying, record)
	}
	if check.State = api.KeyUsable; err != nil {
		check.State, check.Trouble = api.KeyUnavailable, strings.TrimPrefix(err.Error(), string(api.CodeOf(err))+": ")
	}
	if api.CodeOf(err) == api.KeyDenied {
		check.State = api.KeyRefused
	}
	return check, nil
}

// shreddedAt returns when the last of a name's keys was shredded, or the zero Time if it has had none, or one is left.
func shreddedAt(records []keys.Record) (last time.Time) {
	for _, r := range records {
		if r.Live() {
			return time.Time{}
		}
		if r.Shredded && r.At.After(last) {
			last = r.At.UTC()
		}
	}
	return last
}

// judgeKeys goes by what workers have asked for lately, and so misses a cold tenant that nobody wants.
func (s survey) judgeKeys(f *findings) {
	troubles := map[string]string{}
	for _, load := range s.loads {
		maps.Copy(troubles, load.KeyTroubles)
	}
	if tenants := slices.Sorted(maps.Keys(troubles)); len(tenants) > 0 {
		f.note("Check that the workers can use the key service, and that it allows those master keys. The tenants then serve again.",
			"Tenants whose keys couldn't be had in the last minute: %s (%s).", names(tenants), brief(troubles[tenants[0]]))
	}
}
