package api

const (
	// AdminTokenPrefix begins every token that allows SQL on any tenant.
	AdminTokenPrefix = "paddock-admin-"
	// LeaseSeparator joins a tenant's name and one of its lease numbers in an SQL path, as in
	// /db/acme@7/v3/pipeline. A tenant of that name that was created later refuses the request.
	LeaseSeparator = "@"
)
