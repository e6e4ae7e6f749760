# One `retryingFetch` sent a cluster's token and SQL to another cluster, and from https to http

Status: fixed
Area: clients
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** An application used one `fetch` for two clusters. After a 503 from the second, the resend went to the first, in the clear.

**Cause.** One table of workers served all URLs, and only a newly named writer had its scheme checked.

**Fix.** Each URL has a table of its own, and so has each path prefix, since one gateway may front several clusters. The table of an https URL takes no http
origin, from `workers` either. No redirect is followed. `workers` still applies to every URL, since nothing says which cluster they are in: the README now says
so.

The Go client and the proxy had half of this fault: given only https URLs, they followed an answer to a writer's http URL. They no longer do. Behind a load
balancer that ends TLS, that costs them the direct path.

**Test.** "keeps each cluster's requests to that cluster, and to TLS" in `clients/js/test/fetch.test.ts`, and
`TestAWriterWithoutTLSIsNotPreferredToWorkersWithIt` in `clients/picker`.
