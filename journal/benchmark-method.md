# How the benchmarks measure and check

## Auditing tens of millions of postings

Ten minutes at 60,000 a second is 36 million postings, from many machines, and each must be shown to be there exactly
once.

1. **Keep every ref, and compare sets.** Over a gigabyte to hold and to ship between machines.
2. **Compare counts and sums.** Cheap, but a lost posting and a doubled one can cancel in a count, and a posting of unknown
   outcome makes every sum ambiguous.
3. **Number each tenant's postings, and remember only the exceptions.** Chosen. A ref holds the tenant, the run and a
   sequence number, and the accounts and amount are a hash of the ref. The generator keeps a counter, and the fates of
   those that weren't acknowledged. The audit reads the refs back, and works out every balance from them. Each shard owns
   its tenants outright, so no history needs merging.

The template's entries cancel in pairs, so the audit skips them. 8,000 tenants were audited in 1 to 4 s. The audit's own
test shows that it catches a lost, doubled, refused, foreign and half-applied posting.

## Taking turns with PostgreSQL

Keeping both systems up and alternating short runs would even out a noisy machine. But Paddock checkpoints up to a minute
after a commit, so that work would land in PostgreSQL's turn: it would slow PostgreSQL, and escape Paddock's CPU count.
So each system runs alone, from empty disks, and whole turns alternate.

To check that PostgreSQL is set up well, it was compared with a separate, earlier tuning run on the same kind of machine:
17,159 commits a second at 387 µs each here, on a shared machine and without huge pages, against 18,276 at 379 µs.

## Tenants that have lived

The headline came from 8,000 copies of one three-table template, which is the best case for sharing connections, and no fleet stays
like that. `--schema migrated` has each tenant take 20 migrations between random amounts of growth. One of them rebuilds `accounts`, so
that a table of the posting moves too: otherwise a design that shares by the tables in use would pass without facing the problem.
`pristine` has the same text, and the migrations add no index that the posting writes, so any gap between them is the engine's.

The migrations are the tenant's own SQL, in one transaction. The cluster's own would stay for good in a cluster that was only joined, and
couldn't be spaced by growth. Tenants sleep before they are measured, or the run would pay for the migrations' checkpoints.

## Telling a fault's victims from the rest

A histogram for each second and writer would be exact, but at 1,000 writers, 600 seconds and 20 shards it is 12 million
histograms. Only requests that fail or take 20 ms are filed by writer. The longest wait is then exact. The others' p99
still counts the victims' quick requests, which are a few percent of all when one worker in 300 fails. The scenarios on
one machine, where the victim has most of the tenants, record the two groups apart instead.

## Writing the requests by hand

The generator must send what `@libsql/client` sends, since its batch is 1.5 kB of JSON with three `store_sql` requests and
floats for integers, and parsing that is part of the cost. A test compares the bodies, byte for byte, with a recording of
the real client. It writes to its own connections because HTTP libraries resend on a broken one, which an unkeyed posting
must never do.
