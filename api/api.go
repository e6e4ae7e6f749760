// Package api defines what travels over Paddock's HTTP interface: header names, error codes and the
// JSON bodies of the administration calls. docs/reference/api.md describes the calls.
package api

// Request headers.
const (
	// HeaderKey makes a request safe to send again: it is applied at most once.
	HeaderKey = "Idempotency-Key"
	// HeaderStamp goes with HeaderKey. It is the time, in Unix milliseconds, from before the key's
	// first send. A KEY_EXPIRED refusal carries it too, and there gives the tenant's own clock, so a
	// client whose clock is wrong can correct the stamps of its later keys.
	HeaderStamp = "Paddock-Stamp"
	// HeaderPatience is for how many milliseconds an SQL request may be made to wait, in place of the usual 9 s or
	// its token's own. Anything over 5 minutes counts as that.
	HeaderPatience = "Paddock-Patience"
	// HeaderDeadline has an administrative call refused unless all of it has arrived by then: Unix milliseconds, by the cluster's [Time].
	HeaderDeadline = "Paddock-Deadline"
	// HeaderTenantID has a purge refused if the name has passed to a tenant with another id.
	HeaderTenantID = "Paddock-Tenant-Id"
	// HeaderThrottled says that the client sends fewer SQL requests at once when one is shed: see [Error].
	// An overloaded worker then sheds its requests soon, where it would hold another client back by waiting.
	HeaderThrottled = "Paddock-Throttled"
	// HeaderClock has a reading of the caller's clock, taken as it sends an SQL request. It lets a transaction's
	// statements be answered with no trip to a standby: see docs/internals/client-protocol.md.
	HeaderClock = "Paddock-Clock"
	// HeaderUser names the person for whom an application sends SQL. A commit records it as that application's claim.
	HeaderUser = "Paddock-User"
	// HeaderRun carries [Fix.Run].
	HeaderRun = "Paddock-Run"
	// HeaderFromBackup carries [Import.FromBackup]. It is no parameter, since a worker of 0.5.0 refuses those that it doesn't know.
	HeaderFromBackup = "Paddock-From-Backup"
	// HeaderRevives carries [Import.Revives].
	HeaderRevives = "Paddock-Revives"
	// HeaderBorrow says that an SQL request may begin a transaction, whose next requests would come to the same worker. If that is
	// a standby, it may then run them itself.
	HeaderBorrow = "Paddock-Borrow"
	// HeaderStandbyURLs, in the answer to such a request, lists the standbys with spaces between.
	HeaderStandbyURLs = "Paddock-Standby-Urls"
	// HeaderProgress, on the request for a shared connection or as the value of Connection, asks to be told how long
	// SQL has run. In an interim response it gives that, in milliseconds.
	HeaderProgress = "Paddock-Progress"
	// HeaderPublicURL is the URL that the client has used, of its database or of the whole request. With it, an answer can
	// give an open transaction a URL of its own, whatever stands between the client and the server.
	HeaderPublicURL = "Paddock-Public-Url"
	// NoPublicURL is its value from a sender that ignores base_url and keeps its batons, as the proxy does.
	NoPublicURL = "none"
)

// These name a request in the logs.
const (
	// HeaderRequestID is on every answer. A request may choose its value, which is 16 hexadecimal digits.
	HeaderRequestID = "Paddock-Request-Id"
	// HeaderTraceParent is W3C's. The log of slow requests gives its trace and its span.
	HeaderTraceParent = "Traceparent"
)

// Response headers.
const (
	HeaderWriter    = "Paddock-Writer"     // the name of the worker that writes the tenant
	HeaderWriterURL = "Paddock-Writer-Url" // where a client may reach that worker directly
	HeaderLease     = "Paddock-Lease"      // the writer's lease number
	HeaderTXID      = "Paddock-Txid"       // the last commit that the answer reflects
)

// Content types.
const (
	ContentJSON = "application/json"
	// ContentKeyed is that of a request with a [HeaderKey]. A gateway that drops unknown headers keeps this one, so the loss shows.
	ContentKeyed  = ContentJSON + "; paddock=keyed"
	ContentSQLite = "application/vnd.sqlite3"
)

// MaxKey is the longest value of HeaderKey, in bytes.
const MaxKey = 128
