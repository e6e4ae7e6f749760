package api

import (
	"strconv"
	"strings"
)

const (
	// AdminTokenPrefix begins every token that allows SQL on any tenant.
	AdminTokenPrefix = "paddock-admin-"
	// LeaseSeparator ends the tenant's name in what [LeaseName] returns.
	LeaseSeparator = "@"
)

// LeaseName joins a tenant's name and one of its lease numbers for an SQL path, as in /db/acme@07/v3/pipeline.
// A tenant of that name that was created later refuses the request. The zero tells the lease from a txid, in a form that 0.6.0 reads too.
func LeaseName(tenant string, lease uint64) string {
	return tenant + LeaseSeparator + "0" + strconv.FormatUint(lease, 10)
}

// CheckUnambiguous refuses a name like "acme@7" in an SQL path. Commands read that as a txid, and release 0.6.0's URLs as a lease.
func CheckUnambiguous(tenant string) error {
	name, rest, _ := strings.Cut(tenant, LeaseSeparator)
	if rest == "" || rest[0] < '1' || rest[0] > '9' {
		return nil
	}
	if number, err := strconv.ParseUint(rest, 10, 64); err == nil {
		return Errorf(BadRequest, "%.200s may mean a txid or a lease: write %.200s to read the past, or %.200s to name the lease",
			tenant, Point{AtTXID: &number}.Name(name), LeaseName(name, number))
	}
	return nil
}
