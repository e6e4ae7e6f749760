package entry

import (
	"bytes"
	"cmp"
	"strconv"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/audit"
)

// authorize takes the token's check, and goes on to the tenant and the key. It needs no body.
func (r *request) authorize(c *Call, claims token.Claims, err error) error {
	r.caller = audit.Caller{Claims: claims, From: c.Addr, Request: r.Tag.ID}
	name, meant, badLease := cutLease(c.Tenant)
	if err == nil {
		r.Tenant, r.Grant, r.Meant = claims.Tenant, claims.Grant, meant
		err = cmp.Or(badLease, r.chooseTenant(name))
	}
	if err == nil && len(c.Key) > 0 {
		r.Key, err = clientKey(string(c.Key), string(c.Stamp))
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

// cutLease splits "acme@7" into a tenant's name and a lease, which is 0 if there is none.
func cutLease(tenant []byte) ([]byte, lease.Number, error) {
	name, digits, found := bytes.Cut(tenant, []byte(api.LeaseSeparator))
	if !found {
		return name, 0, nil
	}
	number, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil || number == 0 {
		return nil, 0, api.Errorf(api.BadRequest, "in the tenant %.200q, what follows %s must be a lease number", tenant, api.LeaseSeparator)
	}
	return name, lease.Number(number), nil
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
