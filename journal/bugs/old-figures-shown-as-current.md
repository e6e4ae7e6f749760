# During an outage, the dashboard shows old or invented figures as current

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe.

Seen in a real browser. Paths are under internal/worker/front/, and scripts in dashboard/static/.

| Steps | Got | Right | Cause |
|---|---|---|---|
| Write 3 MB to a new tenant, open its page, and kill or pause its writer and a standby | "Last commit 0, Size 0 B" under a green "open", which looks like data loss | Marked as of the last checkpoint, in `tenant show` too | admin/show.go falls back with no flag; tenants.js |
| Pause the worker that serves the page | "All is well" for 12 to 14 s (3 of 3). Changing page then clears the warning | A stale mark after a few missed refreshes | api.js, main.js |
| Leave the cluster page, stop the load for 25 s, start it and return | A solid line of 57 commits a second | A gap | plot.js |
| Pause the two workers that hold the open tenants | "Open tenants 0, the rest are cold" and "No tenant is running SQL" | The totals name the silent workers | cluster.js; top.js ignores `silent_workers` |
| Move a tenant, purge it, and create its name again | The old tenant's handovers | None | internal/worker/tenant/survey.go matches by name |
| Import a file without `--has`, where there are migrations | A green "open", though its writes get 409 | Shown as held, in `tenant show` too | |
| Put a gateway in front that gives a JSON 503 with no `message` | A dimmed page with no warning | A warning | api.js |
| Open a page of the list whose tenants were deleted | "No tenants" in a cluster of 300 | The end of the list | |
| Keep the cluster page open with a `monitor` token | A 403 in the audit log every 2 s | None | It polls `/v1/top` |
| Click a link or a heading | 1 click in 20 is lost, and so are scroll, selection and focus | They last through a refresh | `replaceChildren`: tenants.js, nodes.js |

**Fix.** A tenant's description has `stale` when it comes from the head of an open tenant, and both the page and `tenant show` say so, and say when it is held. A page is marked old
once a refresh has taken 4 s, and stays so across pages until one succeeds. Totals name the workers that they lack. Handovers from before the tenant's first lease are dropped.
A refresh changes the nodes that are there (`show`, in dom.js), and replaces none that it needn't.

**Not done.** A `monitor` token still gets one 403 each time the page is loaded. No call tells a token its scopes, so the page has to try once.

**Cost.** The list of handovers now reads the tenant's head, and so needs storage.

**Tests.** `TestDashboard` has a browser test for each row but the handovers, two of them with paused workers. Also `TestShowMarksWhatIsOldOrHeld` and
`TestANewTenantHasNoneOfItsNamesakesHandovers`. All are in `e2e`.
