package api

import "strconv"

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
