# Behind a gateway that drops a header, `paddock-fetch` answered a request that it never sent

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model), who read the code.

**Cause** With the admin token it first asks for the tenant's lease. If the answer had no `Paddock-Lease`, it returned that answer, which is a 200.

**Fix** It returns a 400 that names the header.

**Test** "with the admin token, never answers a request with the answer to its question about the lease", in `clients/js`.
