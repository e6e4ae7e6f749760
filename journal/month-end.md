# Reports in order

## The problem

Once waits for a core were [bounded by 9 s](bugs/heavy-request-waits-past-the-bound.md), `paddock bench month-end` finished 23 of its 200 reports. Each of the others had run for 110 ms or more, and had held its memory while it waited.
Reports of over a second also took turns, so that all were refused half-way.

## Options

| Option | Verdict |
|---|---|
| Always first come, first served | Rejected. Two endless queries would keep every other report from a worker of two cores |
| Refuse at once by a forecast of the queue | Not built. It is a guess, since the same SQL takes milliseconds on a small tenant. And a client that retries would come back sooner, for another 10 ms |
| Send SQL that others found long straight to the back | Rejected on paper. One large tenant's slow page would put every small tenant's copy behind the reports. So each still has its first 10 ms |
| **Equal shares while few wait, and strict order in a crowd** | Chosen. [The manual](../docs/internals/admission.md#cores) has the rules |

No order fits 24 s of work into 9. So a request or its token can [declare a longer patience](../docs/applications/sql.md#letting-reports-wait). It stands in for the 9 s everywhere, which needed no new message.
A token has it as its first claim, where a proxy can read it at the cost of comparing 16 bytes.

## What each change gains

Each row adds to the one above, and is one run of `paddock bench month-end --cores 6`, with the data in memory, beside other work. A report alone took 0.7 to 1.1 s.

| | Finished with the usual patience | CPU for each that finished, s | With 2 minutes: all 200 took, s |
|---|---|---|---|
| Before | 23 | 1.75 | |
| A crowd runs in order, and begins nothing in its last second | 31 | 1.32 | 47 |
| Those that wait give up their memory | 30 | 1.32 | 48 |
| None begins in place of one that waits for memory, and they resume in order | 48 | 0.90 | 39 |

Giving up memory gained nothing by itself. Each report that paused for memory let another begin, which took that memory again.

On a disk, two runs finished all 200 in 25 and 26 s, with the neighbours' p99 at 16 and 17 ms. Their rate was 104 and 70% of what a report alone would give on each idle core, since that report took 0.69 s in one run and 0.48 s in the other. The cores were 91% busy in both.
In memory they are only 84% busy, most likely since each read of a sort's temporary file is then handed to another thread.

## Small statements

A statement used to need a slot after 2 ms and 64 rows, or after 100 ms, by the clock on the wall. So did every request of a tenant that had more running than there are cores. On full cores and cold pages that is nearly all of them: up to 1,200 queued there when a zone failed.
It now takes a millisecond of its thread's processor time, measured only after the first 2 ms, and only over stretches in which it stayed on one thread. In the same failure, at most 12 then waited for a slot.
