# On a bucket that lists its keys out of order, listings missed tenants

Status: fixed
Area: storage
Severity: wrong

**Found by** a reviewer (a model), who read the code. It wasn't shown on real processes.

**Cause.** Each page of heads goes on after the last page's highest name. That skips names unless the server lists in order, which Amazon's directory buckets don't.

**Fix.** A listing of heads fails when it meets two keys out of order. A probe would have cost each start several requests, and a few keys can be in order by chance.
It still bears the order that SeaweedFS gives a name and its extensions.

**Test.** `TestAListingOfHeadsThatIsOutOfOrderIsRefused`, against a stand-in server.
