# Slips in the manual

Reviewers (models) compared the manual's pages with each other, and followed its steps as a new operator would. We changed the text only where the product was right, or where a step was missing.
Each change rests on their reports and on a reading of the code. The steps weren't run again.

| Slip | What the product does | Why no promise got weaker |
|---|---|---|
| The API's reference said that our clients stamp every request | The Go client stamps only the keys that it makes | A key from `WithKey` keeps its 24 hours |
| It said that administrative calls ignore keys | A restore heeds its key | The stronger of two statements stays |
| It gave 10 GB as the largest import | `max_bytes=` allows more, but not for a template | More is allowed |
| It didn't say that the proxy's own 200 lacks the writer's headers | The proxy gives up a transaction when it has no writer's answer to pass on | That answer shows no data, so it has no txid to name |
| The concepts said that nobody need retry on a locked database | After a plain `BEGIN`, or in a concurrent transaction, a write can get `SQLITE_BUSY` | The guide to SQL always said so. A transaction whose reads are out of date must not commit |
| The concepts said to wait for "redundant" before a stop | `status --wait` waits until all is well | The stricter rule stays |
| The promises listed waits of 12 to 40 s as a known issue | [That was fixed](bugs/full-links-delay-refusals.md) for small requests | The promise got stronger |
| Accepting a loss was said to take about 30 s | It takes an hour if most coordinators are lost too, as with two of a plan's three hosts | The same page said so further down |
| Nothing said that monitoring tokens see tenants' names | `/v1/nodes` has the busiest tenants and their rates | Their calls were listed, and none reads a tenant's data |
| Steps lacked TLS for Prometheus, time for a long poll in nginx, `--ca`, the backup's `--url`, and a private folder for the secret | It needs them | These only add steps |

The other contradictions are the product's faults, so the stronger promise stands, and each is a bug:
[waits for a core](bugs/heavy-request-waits-past-the-bound.md), [memory](bugs/heavy-work-passes-memory.md), [the audit log](bugs/audit-log-only-counts-past-its-bound.md), [held tenants](bugs/unclear-tenant-takes-writes.md), and [five of an operator's steps](bugs/operators-steps-mislead.md).
