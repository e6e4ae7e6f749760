# Web pages couldn't call `/v1/execute`, `/v1/batch` or `POST /`

Status: fixed
Area: clients
Severity: refusal

**Found** by an independent tester (a model). The preflight got 404.

**Cause** The check for pages knew only the paths of pipelines, cursors and feeds.

**Fix** It also asks whether the path has an adapter.

**Test** The adapters' test in `e2e`, at a worker and at the proxy.
