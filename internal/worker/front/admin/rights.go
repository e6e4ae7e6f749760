package admin

import (
	"paddock/api"
	"paddock/internal/base/rights"
)

// rightsOf returns those of a new token, or refuses options that contradict each other.
func rightsOf(options api.CreateToken) (allowed rights.Rights, err error) {
	refuse := func(why string) (rights.Rights, error) { return rights.None, api.Errorf(api.BadRequest, "%s", why) }
	switch {
	case options.Allow != nil:
		if allowed, err = rights.Parse(options.Allow); err != nil {
			return refuse(err.Error())
		}
	case options.NoSchema:
		allowed = rights.NoSchema
	}
	switch {
	case options.Rebuild && options.ReadOnly:
		return refuse("a token that rebuilds tables can't be read-only")
	case options.Rebuild && allowed != rights.Full:
		return refuse("a token that rebuilds tables must be able to change the schema, so its rights can't be limited")
	case options.Changes && !allowed.ReadsAll():
		return refuse("the change feed shows every table, so a token that reads it needs the right " + rights.AnyTable + ":read")
	case options.Subject != "":
		err = api.CheckSubject("a subject", options.Subject)
	}
	return allowed, err
}
