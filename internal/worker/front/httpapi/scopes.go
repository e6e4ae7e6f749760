package httpapi

import (
	"strings"

	"paddock/api"
)

// scopes has the calls that a named token can be allowed. A pattern that ends in * stands for all that
// begin so, with any method if it has none. Any other call needs the admin token itself.
var scopes = map[api.Scope][]string{
	api.ScopeMonitor: {"GET /metrics", "GET /v1/status", "GET /v1/nodes", "GET /v1/store-groups", "GET /v1/can-stop", "GET /v1/upgrade", "GET /v1/clients"},
	api.ScopeCreate:  {"PUT /v1/tenants/{name}", "GET /v1/templates"},
	api.ScopeTokens:  {"/v1/tenants/{name}/tokens*"},
	api.ScopeTenants: {
		"GET /v1/tenants", "GET /v1/tenants/{name}", "GET /v1/tenants/{name}/handovers", "GET /v1/deleted",
		"/v1/tenants/{name}/limits*", "POST /v1/tenants/{name}/move", "POST /v1/tenants/{name}/sleep",
		"GET /v1/top", "GET /v1/tenants/{name}/activity", "POST /v1/tenants/{name}/cancel",
		"GET /v1/groups*", "/v1/groups/{name}/limits*",
		"GET /v1/tenants/{name}/key*", "GET /v1/tenants/{name}/storage", "GET /v1/tenants/{name}/tags*", "GET /v1/tag-key", "GET /v1/legal-holds",
	},
	api.ScopeData: {
		tenantExportRoute, "POST /v1/tenants/{name}/fork", "POST /v1/tenants/{name}/restore",
		"POST /v1/tenants/{name}/undelete", "PUT /v1/templates/{name}",
		"PUT /v1/tenants/{name}/tags/{tag}", "PATCH /v1/tenants/{name}/tags/{tag}", "PUT /v1/groups/{name}/tags/{tag}", "PATCH /v1/groups/{name}/tags/{tag}",
	},
	api.ScopeDelete:  {"DELETE /v1/tenants/{name}", "DELETE /v1/tenants/{name}/tags/{tag}", "DELETE /v1/groups/{name}/tags/{tag}"},
	api.ScopeMigrate: {"/v1/migrations*", "PUT /v1/groups/{name}"},
	api.ScopeBackup:  {"GET /v1/backup/*", "PUT /v1/backup/latest", "PUT /v1/backup/keys", storedHeadsRoute, cursorRoute, "PUT /v1/backup/follow/*"},
	api.ScopeNodes:   {"/v1/nodes/{node}/drain*"},
	api.ScopeQuery:   {queryRoute},
	api.ScopeFix:     {fixRoute},
	api.ScopeChanges: append(replicaPatterns(), rowsRoute, ownRowsRoute, noticesRoute),
	api.ScopeAudit:   {"GET /v1/audit"},
}

// scopeOf returns the scope of a route's pattern, or "".
func scopeOf(pattern string) api.Scope {
	_, path, _ := strings.Cut(pattern, " ")
	for scope, calls := range scopes {
		for _, call := range calls {
			start, open := strings.CutSuffix(call, "*")
			if call == pattern || open && (strings.HasPrefix(pattern, start) || strings.HasPrefix(path, start)) {
				return scope
			}
		}
	}
	return ""
}
