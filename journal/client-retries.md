# When a client leaves a worker

## The problem

The Go client goes straight to a tenant's writer. A killed writer resets its connections, so the client knows at once.
A paused or cut-off one keeps them open and says nothing, and so does a healthy writer that is running a 20 s report.
The standbys take over after about a second, and the client should follow then, without running reports twice.

## Options

1. **A timeout on each attempt.** It would have to exceed the longest query, 30 s by default. Rejected on paper.
2. **Hedging:** after a second, send the same key through another worker too. Writes are safe, but reads have no
   receipt, so every slow read would run twice, and cursors and exports have no key at all. Rejected on paper.
3. **Ask the worker.** After 250 ms of silence, call its `/healthz`, and leave if that takes over a second.
   Built first. With a worker paused under load on one machine, the longest wait was 1.49 s, with no error.
4. **Ask the worker, and leave only for a better one.** Chosen; see below. The same test gave 1.52 s.

## What failed

Option 3 collapsed on its first trial on separate machines, where a round trip took 3 ms and every packet cost CPU. Once
the cluster was slow, a health check needed a new connection, and took over a second. So the load generator, which shares
this code, abandoned every request to that worker and dialled again for each. It opened 818,000 connections in two
minutes, and nothing was answered again. The wrong guess was that a failed health check says something about one worker.
Under overload it says the same about all of them.

Now any answer from a worker counts as health, a request leaves only a worker that has been silent for 1.25 s while
another has answered, checks keep a connection of their own and are left to finish, and connections to each worker are
capped. A client that was itself stalled has heard from nobody, so it accuses nobody.

That rule left a gap, which its own test showed on a busy machine. When a stall that all workers shared ends, one of them answers first, and
a request that looked in that instant left its worker. So the first answer after a general silence counts only 250 ms later.

## Smaller findings

Go's `net/http` resends a request that has an `Idempotency-Key` when a reused connection breaks, and reports only the last
try. If that is a refused dial, a request that reached the writer looks as if it was never sent. The client clears
`GetBody`, which turns this off.

`net/http` also returns a cancelled context's *cause* as the request's own error. An `errgroup` cancels with another call's
error, so one refused dial made a write that had arrived look unsent. And it follows a 301 with a GET, so behind a proxy that
redirects, `DeleteTenant` showed the tenant and reported success. Reading found both. A cancelled attempt is now always in doubt,
and no redirect is followed.

The client first decoded answers with `encoding/json`. Streaming 555,400 rows through a cursor took 4.4 s, beside 0.3 s
from PostgreSQL, on a busy machine. It now uses the server's own JSON scanner. The same cursor then took 0.52 s, on quieter cores.
