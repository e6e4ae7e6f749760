# A late copy of a `BEGIN` held the write turn for 5 s

Status: fixed
Area: transactions
Severity: outage

A developer (a model) found it in `paddock bench sick --fault cap`. The pulls were over 4.5 s after the fault began, and yet a few commits waited 4.3 to 4.9 s more.

**Cause.** A proxy left the capped worker, and sent its `BEGIN` again to the new writer. That transaction ran and committed. The capped worker then passed the first copy on. A `BEGIN` has no receipt, so the copy
began another transaction, whose baton reached nobody. It kept the turn for the 5 s that any silent transaction may. We reasoned that from the waits and the code, and reproduced it in the engine's test.

**Fix.** A writer remembers the keys whose streams have had a second request. A stream that such a key opens again may be silent for only 250 ms until its own second request, if others wait.
It isn't refused, since a client may really be running its transaction again under the same key.

**What is left.** A copy that arrives after another change of writer is an abandoned transaction like any other.

**Test.** `TestALateCopyOfABeginHoldsNobodyUpForLong`.
