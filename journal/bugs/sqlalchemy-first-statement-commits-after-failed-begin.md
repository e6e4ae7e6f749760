# With the manual's `engine_for`, a transaction's first statement committed alone after a failed BEGIN

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model). A retry then applied it twice. No release had that helper.

**Cause** The helper kept the error of `BEGIN IMMEDIATE` for the next `cursor()`, but SQLAlchemy makes the first cursor before it begins. Our test missed that: it read first, and Python began a transaction by itself for its plain `INSERT`.

**Fix** The helper sends a plain `BEGIN`, which can't fail. With the option `begin=immediate`, the library takes the write turn with the first statement, and a failure loses the transaction as any other does. That also saves a round trip.

**Test** `TestEachFrameworkBearsAFaultAtEachRequest`, whose SQLAlchemy now writes with a `WITH`, and once with no read.
