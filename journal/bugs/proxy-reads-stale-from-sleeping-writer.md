# A read through the proxy missed an acknowledged write while the old writer went to sleep

Status: fixed
Area: replication
Severity: wrong

An independent tester (a model) compared the guards of the ways by which an answer leaves a tenure, and then delayed storage's reply to a cold head by 400 ms.
Meanwhile another worker woke the tenant and acknowledged a write. From 4 to 6 of 16 later reads through `paddock proxy` returned the value from before it.

Whoever wakes a tenant fences nobody, so the old standbys stay open and vouch. `Tenure.await` knew that, and refused a read once a cold head was sent. But `Tenure.Entrust` first
turned a proxy's read into an answer that needs no confirmation, so the guard never saw a read. Its own test was `serving()`, which only meant that the lease had a settled head.

## The fix

`Await`, `Delegate` and `Entrust` now only name who offers to finish the answer. `await` decides whether the tenure may answer, and only then what to leave to whom. `serving` is now `settled`.
The refused read is sent again, as it always was without a proxy, so the fix costs nothing else.

To make `serving()` false while closing would have been wrong: `publish` needs it to finish closing.

`TestTheStateOfATenureDecidesAReadWhoeverFinishesIt` has every state against every finisher. Four of its 40 cells fail without the fix.

## Why no check had found it

The models of the proxy had no sleep, and the model of a wake had no proxy. `go run ./model -run ^late/` now has the writer, a standby and the proxy against a sleep, a deletion, a move and a regrouping whose reply is late.

Late replies alone didn't make the simulation find it. There every request went through `Node.Open`, which holds it while a tenure closes, whereas a real request goes straight to a tenant that is open.
With that mended too, `TestCatchesAWriterThatAnswersAProxyWhileItCloses` gets a stale read, and an answer from a deleted tenant, once `r4-closing` is off. That switch restores the old behaviour.

`paddock verify` had no such fault. It now has `late-replies`. With `r4-closing` off, a run of 40 s through the proxy reported five answers from deleted tenants.
With it on, 3 minutes in zones among kills, pauses and a silent zone kept every promise, over 49,000 operations. `TestLateRepliesFromStorageShowNothingStaleThroughTheProxyInZones` is a short such run.
