# Large answers that are kept for a resend can fill the memory for transactions

Status: open

**Found by** an independent tester (a model), trying [the fix for streams that kept their room](rolled-back-streams-refuse-transactions.md). Nothing is lost.

**The promise.** "Outside a transaction a stream costs the server nothing" (docs/sql.md).

**How it shows.** A concurrent transaction's request has an answer of 600 KB, and a write that rolls it back. Its client sends nothing more. After about 240 of those, over 30 tenants of a worker with `--memory 1GiB`,
any other tenant there gets one open transaction, and 429 for a second. By the code that lasts 5 minutes. With small answers, none is refused.

**Cause.** Such a request leaves no receipt, so its stream keeps the answer for a resend (`park`, internal/worker/engine/park.go). A tenant keeps only its last 8, but nothing bounds them over all tenants, and they share a pool with open transactions.

**Why it stays open.** A developer (a model) weighed two ways, and built neither. To drop such answers when the pool is half full takes three lines, but then a resend gets `STREAM_EXPIRED` in place of its first answer, which breaks another promise
to avoid a clean refusal. To keep them on the disk breaks none, but is a new path for a stream's answers, with its own failures.

The expected failure [`held_answers_refuse_transactions.py`](../../openbugs/cases/held_answers_refuse_transactions.py) shows it.
