# A paused standby holds up all of a tenant's writes for a second

Status: open
Area: replication
Severity: minor

- Symptom: A tenant's writes wait for a second, where the guarantees say a third of one
- Trigger: A standby is paused while a transaction that it had borrowed is open
- Remedy: Nothing is needed

**Found** by an independent tester (a model), in 6 of 6 trials.

**Cause** The writer recalls the loan after 100 ms. But the baton still says that it is lent, so the proxy sends the next request to the standby, and leaves that only after a second of silence. The transaction keeps the write turn meanwhile.

**What failed** c1d18205 had a request leave the standby for the writer after 250 ms of silence and one late health check, which cut the wait to 0.46 s. An independent tester (a model) then found three worse bugs in it, so it was undone:

- A client's hang-up no longer reached the copy that ran its SQL, and other writes got 429 for 27 s.
- If a `BEGIN`'s answer had over 1 MB and was ready during the pause, nobody had the write turn for 5 s.
- Inside a transaction, such an answer lost the transaction.

All three came of forgetting the first copy. Cancelling it instead had ended long statements' transactions. The next attempt should wait for both copies, or leave only a standby that has reported no progress.
