package entry

import (
	"bytes"
	"cmp"
	"strconv"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/audit"
)

// authorize takes the token's check, and goes on to the tenant and the key. It needs no body.
func (r *request) authorize(c *Call, claims token.Claims, err error) error {
	r.caller = audit.Caller{Claims: claims, From: c.Addr, Request: r.Tag.ID}
	name, meant, moment, badName := splitName(c.Tenant)
	if meant != 0 && !c.meansLease() {
		r.ambiguous = api.CheckUnambiguous(string(c.Tenant))
	}
	if err == nil {
		r.Tenant, r.Grant, r.Meant = claims.Tenant, claims.Grant, meant
		err = cmp.Or(badName, r.chooseTenant(name))
	}
	if err == nil && moment != (api.Point{}) {
		err = r.chooseMoment(moment)
	} else if err == nil && meant != 0 && claims.Past { // such a token has no use for a lease, so its holder means a txid
		err = api.Errorf(api.BadRequest, "digits after %s0 are a lease number. To read txid %d, write %s",
			api.LeaseSeparator, meant, api.Point{AtTXID: new(uint64(meant))}.Name(r.Tenant))
	}
	if err == nil && len(c.Key) > 0 {
		r.Key, err = clientKey(string(c.Key), string(c.Stamp))
	}
	if err == nil && len(c.User) > 0 {
		r.User = string(c.User)
		err = api.CheckSubject(api.HeaderUser, r.User)
	}
	if err != nil && len(name) > 0 {
		r.Tenant = string(name) // for the audit log
	}
	return cmp.Or(err, c.Invalid)
}

// chooseTenant says why the token may not run SQL on the tenant that the client named, if it named one.
func (r *request) chooseTenant(name []byte) error {
	switch claims := &r.caller.Claims; {
	case claims.Monitor:
		return api.Errorf(api.Forbidden, "a monitoring token can't run SQL")
	case claims.Named != nil && !claims.Admin:
		return token.ErrNeeds(api.ScopeSQL)
	case claims.Admin && len(name) == 0:
		return api.Errorf(api.BadRequest, "the admin token names no tenant: use the URL /db/TENANT/, with the last slash")
	case claims.Admin:
		r.Tenant = string(name)
		return admin.CheckName(r.Tenant)
	case len(name) > 0 && string(name) != claims.Tenant:
		return api.Errorf(api.Forbidden, "the token is for another tenant")
	}
	return nil
}

// chooseMoment gives the request its read-only name, if its token may read the past.
func (r *request) chooseMoment(at api.Point) error {
	claims := &r.caller.Claims
	switch {
	case claims.Named != nil && !claims.Allows(api.ScopeData):
		return token.ErrNeeds(api.ScopeData)
	case !claims.Admin && !claims.Past:
		return api.Errorf(api.Forbidden, "the past shows deleted rows, so it needs a token from `paddock tenant token %s --past`", r.Tenant)
	}
	r.Tenant = at.Name(r.Tenant)
	return nil
}

// meansLease says whether "acme@7" names a lease, as in the resends of 0.6.0's proxy and clients.
// Later ones refuse that name themselves. Until the upgrade is finished, any resend may have it.
func (c *Call) meansLease() bool {
	return len(c.Key) > 0 && (len(c.Stamp) > 0 || c.Clock.Known() || !level.Has(level.Fifth))
}

// splitName splits "acme@07" into a tenant's name and a lease, and "acme@2026-12" into a name and a moment.
func splitName(tenant []byte) (name []byte, _ lease.Number, at api.Point, err error) {
	name, rest, found := bytes.Cut(tenant, []byte(api.LeaseSeparator))
	if !found {
		return name, 0, at, nil
	}
	if len(bytes.Trim(rest, "0123456789")) > 0 {
		at, err = api.ParseMoment(string(rest))
		return name, 0, at, err
	}
	number, err := strconv.ParseUint(string(rest), 10, 64)
	if err != nil || number == 0 {
		return nil, 0, at, api.Errorf(api.BadRequest, "in the tenant %.200q, what follows %s must be a lease like 07, a tag, a time, or a txid like %s1041",
			tenant, api.LeaseSeparator, api.TXIDPrefix)
	}
	return name, lease.Number(number), at, nil
}

func clientKey(key, stamp string) (receipt.Key, error) {
	switch {
	case len(key) > api.MaxKey:
		return receipt.Key{}, api.Errorf(api.BadRequest, "%s has %d bytes, and the limit is %d", api.HeaderKey, len(key), api.MaxKey)
	case stamp == "":
		return receipt.ClientKey(receipt.Plain, key, 0), nil // the router stamps it
	}
	millis, err := strconv.ParseInt(stamp, 10, 64)
	if err != nil || millis <= 0 {
		return receipt.Key{}, api.Errorf(api.BadRequest, "%s must be a time in Unix milliseconds", api.HeaderStamp)
	}
	return receipt.ClientKey(receipt.Stamped, key, millis), nil
}
