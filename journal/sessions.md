# Sessions, and who runs statements on them

## The problem

One type, `run`, had 161 methods in 31 files. It held a stream's state, ran statements, metered them, waited for turns, encoded Hrana's answer and made batons.
A migration used the same type, and each rule that was meant for clients had to ask whether it had one. A second protocol, or a write turn that is lent to a standby, would have had to go through all of it.

## The choice

[The architecture](../docs/internals/architecture.md#inside-the-engine) lists the types. The largest is the executor, with 44 methods. A script now has only that, and the rules for clients are a policy that it doesn't have.
Four reasons to refuse a cascade became one question to that policy, which returns the error.

| Option | Why, or why not |
|---|---|
| A session moves by value between its executor and its stream | **Chosen.** A request with no transaction allocates nothing, and a session that has moved away is empty, so it can't have two owners |
| A session on the heap, which the writer always holds | One allocation and a table entry for each request, and an idle stream would no longer be free. It would also end at a failover, which a baton outlasts |
| Packages for the session and the executor | The executor needs over twenty of the tenant's fields, and its callers most of its own. All would be exported, so the border would hide nothing. The linter keeps Hrana to the adapter's files instead |
| Packages for batons and for concurrent transactions | **Chosen.** Each has a narrow face, and a lent turn would send a transcript |

## What it costs

The machine was shared, and times varied by a third from run to run. So we counted instructions, with `valgrind --fair-sched=yes --tool=callgrind` on `BenchmarkPosting/one_tenant`, as the difference between 1,000 and 3,000 postings.
A posting took 226,400 before and 226,800 after. `BenchmarkSteadyPosting` took 40, 36 and 49 µs of CPU before, and 48, 48 and 36 after. `BenchmarkHotTenant` took 53, 52 and 63, and then 50, 64 and 49. None of those runs allocates for a request.

The split added about 400 lines, in types and their comments, where we had hoped to save some. Only removing a mechanism does that.

## What is left

A protocol with real sessions needs its own `checkout` and `output`, and receipts that say which encoding their answer has. The pipeline's loop over requests is still written against Hrana's answer.
