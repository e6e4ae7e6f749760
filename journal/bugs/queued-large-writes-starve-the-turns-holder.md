# Large writes that wait for the write turn keep out its holder's large statement

Status: open
Area: overload
Severity: refusal

- Symptom: A transaction's statement waits for seconds, and the transaction is rolled back as silent
- Trigger: The statement is large, and so are several of the tenant's writes that wait for the turn, such as four of 3 MB on a worker of 512 MB
- Remedy: Send the large statement in the request that begins the transaction, send large writes one at a time, or raise `--memory`

An independent tester (a model) found it, on an idle worker. 0.6.0 has it too.

**Cause** The waiting writes keep their claims on the memory for bodies: the tenant's share, and the one larger claim. The holder's request waits for that pool before its baton is read, so the writer takes it for silent.
The writer's pool for running statements has the same order, since a large request, or one that has started again for lack of memory, claims before it queues for the turn.

**What we considered** We have built no fix. The waiting bodies are really in memory, so they can't give up their claims unless they go back to the disk. The holder could overdraw the pools instead, but the worker that receives its request doesn't know that it has the turn, and every tenant may have such a transaction.

**Test** The expected failure [`queued_large_writes_starve_the_turns_holder.py`](../../openbugs/cases/queued_large_writes_starve_the_turns_holder.py).
