# Stores: heads, hedging and catching up

Unless it says otherwise, a figure is from `go test ./internal/store -run xxx -bench NAME`: three stores and their
client in one process, with TLS on loopback and real fsyncs, on 8 threads of a 32-core EPYC virtual machine that was
busy with other work. CPU is that of the whole process. An *open* is a read, a claim and a publish.

## A paused store must cost under 100 ms

A client sends a call to one store, which forwards it (S1). If that store is paused, the call must go to another,
but the first may already have forwarded it. The first rules refused a claim of `n == promised`, so the second
attempt could be refused by the first.

1. **Never repeat a claim; read again and take the next number.** Safe, but whenever fsyncs are slower than the
   client's patience, each claim fences the one before it.
2. **Let any store accept `n == promised`.** The model finds two winners in 21,708 states.
3. **A random claimant id, on disk.** It needs a merge rule for two ids under one number.
4. **The id in memory only.** Chosen. A store accepts again what this start of it has granted to that id. After a
   restart it refuses, which costs one more number. The model holds for a claim sent to two stores beside a
   publish (75 million states), and beside a rival (2 million).

When to go to a second store matters as much. A fixed delay would triple the work of a stampede, in which every call
is slow. So the client asks whether the *store* is silent: 25 ms with no answer to any call, then a probe, then 25 ms more.
With 35 ms steps and real processes under SIGSTOP, the worst of about 5,000 calls took 78, 80 and 111 ms in three
pauses, against 28 to 36 ms between them. With 25 ms it took 72, 73 and 73 ms, against 16 to 34 ms. In a run on a busier machine, calls
took over 100 ms with or without a pause.

### What failed: overload outlived the load

A store that answered probes but not a call was hedged after 500 ms, and stores ran every call to its end. With 200
workers on 8 cores, one store reached 216,000 goroutines and 2.4 GB, and was still growing a minute after the clients
had stopped. We had bounded the protocol's queues and forgotten the handlers in front of them.

Now each kind of call passes a gate, where it waits at no cost and leaves when its caller does, and a client doesn't
hedge to a store that it has also found slow. 8,000 opens at once on starved cores (`Open/8000`, alternately):

| | Longest wait | CPU per open |
|---|---|---|
| Before | 6.8 s, 4.9 s | 1,379 µs, 1,238 µs |
| After | 3.1 s, 2.8 s | 722 µs, 676 µs |

## Batching

There is no batch call. The transport puts all waiting messages in one write, and one fsync covers all that came
during the one before. One open at a time costs 2.5 to 2.9 ms of CPU, mostly wake-ups; 256 at once cost 340 to 440 µs each.

## Catching up

A store with a proof of its disk now [takes only what it missed](store-restarts.md).

After every start a store reads both peers' whole tables, 1,024 heads a page, and joins each page with one pass over
its own. We considered digests by slot, but 40,000 active tenants touch all 4,096 slots within a minute.

| `IdleTenants` | Restarted | Emptied | Tables per tenant | Peak memory of the process |
|---|---|---|---|---|
| 2,000,000 heads, three stores | 18 s | 23 s | 64 bytes | 582 MB |
| 1,000,000 heads, six stores, 12 threads | 13 s | 13 s | 61 bytes | 697 MB |

A real cluster with 100,000 tenants from one template had 48 bytes of tables for each. Those heads compress well; a
tenant with files of its own has a longer one, and an entry for each file.

We had guessed 10 s. An empty store takes little longer than a restarted one, since reading and decoding is most of both. The
store serves from its first second, so the time is only that for which a second store may not fail.

Missed writes use the same pass. A store counts what a peer hasn't confirmed, and the peer goes through its data again
when the count changes. A queue of hints would be cheaper after a short cut, but it is lost in a crash and overflows in
a long one, so the pass was needed anyway.

### Passes that nothing called for

We took a miss to be rare. On separate machines, under load and with no fault, 13 to 87% of the status's answers said that a store was
"copying from" a peer, and more as the data grew. On one machine it was 1 in 500, so no test saw it.

A write returns once two stores have it. The tenant then moves or sleeps, and the next claim can reach the third store before the file does. That store
refused the file for its old lease, which counted as a miss, and then read all its peer's heads and files to fetch that very file. A minute's load on one
machine had eight such refusals, and no other kind of miss.

| Option | Verdict |
|---|---|
| Don't count a refusal as a miss | The file would have two copies until the next restart |
| Send it again, past the fence | A second message, for the same result as the next |
| **Keep a peer's change whatever its lease, and apply the fence only to the answer** | Chosen. The pass would have brought it anyway, so no store ends up with anything new |

### An emptied store's files

3 GB took 51 s on machines with 2 cores, where the checker allows 30. In another run it took 27 s, with no core or disk full. One peer sent a steady 55 to 85 MB/s,
and the other mostly nothing: the two passes went through the same files in the same order, so one waited for the other's.

We first had one pass take each page backwards, and dropped the sync of the index after each file, since a pass ends with one. `BenchmarkCatchUp`
gained 5 to 60%, and on the machines 2.7 GB still took 44 s. That benchmark has no slow link. Plain TCP showed that the store's two links carried
56 and 247 MB/s. The slow pass held the window that both shared, and the fast one waited for its files at the end of every page.

Now each pass has its own window, and leaves a file that the other is fetching until its own end. With relays of 50 and 250 MB/s before the peers,
8,000 files of 2 GB in all, on 4 cores, three times in turn:

| | MB/s |
|---|---|
| The same order, and one window | 56, 61, 70 |
| One pass backwards, and no sync for each file | 94, 94, 95 |
| **A window each, and no waiting for the other** | 259, 266, 264 |

The next machines had two links of 66 MB/s, and 3.0 GB took 28.7 s, about 80% of what those carry. So only the relays show the gain on unequal links.
We should have measured the links before the first fix. Four connections carried 100 MB/s over the slow one, but we kept one: that limit was a tunnel's.

## Adding a group

Slots can now [go back](store-weights.md) too.

The map is a head like any other, so changing it needed no new protocol, and S2 merges it with every name, so an old
disk can't forget a seal. Slots move only to newer groups (a jump consistent hash), which makes every step safe to
repeat by any number of movers.

We wrote the mover from an argument on paper, and the model of it afterwards. The model agreed, and shows that each of
six shortcuts loses something. The most tempting is to copy from any two stores that have the seal, without waiting for
it to settle: the first may lose its disk, merge from two unsealed peers and serve again.

Moving half of 1,000,000 heads took 30 s, and the longest open meanwhile 2.2 s. Each batch searches all heads while it
is sealed, since they are kept by name for listing, so that wait grows with the size of a group.

A mistake found by reading: only a store with room for files kept its group's map fresh. A full group, the very reason to
add one, would never have learned that it could drop its slots.

## A worker that reaches only one store

Every call went through one store, which asked its peers, except a listing, for which the worker itself merged two stores' pages. On separate machines, a
fork under a used name waited 14 s for such a cut to heal, since it lists the earlier tenant's files. The worker wasn't [marooned](marooned.md): its reads worked.

Bounding that one listing would have left the others. Merging at the store would have added a hop to every page. So the worker asks the store that answered for a
peer's page, when the other two have failed or been silent for half a second.
Being sure that a file doesn't exist still takes two stores, so such a worker gets a timeout in place of that error.
