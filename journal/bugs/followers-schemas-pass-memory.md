# Followers of a large schema take a worker past its memory

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model).

Two hundred followers of a tenant with 8 MB of triggers took a worker with `--memory 512MiB` past 1.2 GiB.

**Cause** Each follower keeps a copy of the schema, which its claim left out. The claim also grew only after a diff, and by force.

**Fix** A differ claims its map of pages before it makes it, and its schema as it reads it. Past the tenant's share, its parked followers are closed, and then the feed ends with `OVERLOADED`.
One follower of each tenant may pass the share, or else a large tenant could never be followed. The same case takes 251 MiB. Sharing the schema would serve more of them, but would leave the maps unbounded.

**Test** `TestFollowersSchemasCountAgainstTheirTenantsShare`.
