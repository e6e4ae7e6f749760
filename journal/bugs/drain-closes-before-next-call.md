# A stopping server closes a WebSocket before a slow caller's next call

Status: fixed
Area: clients
Severity: refusal

**Found** by CI. `TestRestartingTheOnlyProxyFailsNoTransactionAndNoSocket` failed once in four full runs, with "duplicated hello response". No release had it.

**The wrong guess.** We took that for [the crossing that no server can prevent](stop-fails-socket-call-on-its-way.md), and loosened the test to bear four such calls. An independent reader (a model) warned that its callers await their answers, so that the drain itself might be at fault. It was, and the strict test is back.

**Causes.** [The drain](stopping-server-fails-busy-socket.md) went by the clock in two places. CI's log doesn't show which of them it met.

- It took 50 ms of silence, or 200 ms since it had last let answers go, to mean that no answer would bring another call. A distant or starved client takes longer.
- It let its answers go every 300 ms. If a socket's calls took longer than that together, as when they queue for one tenant, some caller was always at work. After 2 s the drain still let answers go, but no longer ran the calls that followed them.

| Option | Outcome |
|---|---|
| Longer times | Rejected on paper. Every restart would wait longer, and a slower client would still fail |
| One ping after the last answer | Too weak. `ws` sends its pong while it parses a read, before the callers act on the answers in that read |
| **Two pings, the second after the first pong** | Chosen. The second comes in a later read, so its pong follows every call that those answers caused. The socket isn't closed, and no round ends, while a pong is due |
| **A last round from 2 s to 4 s, in which calls run and their answers stay withheld** | Chosen. Each caller then comes to rest after one call |
| **A proxy pauses 0.2 s longer after each pause that only WebSockets outlasted** | Chosen. A socket that takes longer than a pause reconnects to the old proxy, which could repeat that for 45 s |
| Double the pause instead | Rejected on paper. One slow socket would make every client wait over a second at the third attempt |

Refusals and the responses to `close_stream` are now withheld too. A client that has been sent nothing for 5 s isn't pinged, so one that has vanished holds up nobody.

Each run below has two restarts under the real client, on a very busy machine. It fails if any call does.

| Callers | Failed runs before | Failed runs after |
|---|---|---|
| A round trip of 240 ms away | 3 of 3 | 0 of 11 |
| In a process that stalls for 250 ms after each call | 3 of 3 | 0 of 11 |
| Three of them think for 170 ms inside each transaction | 3 of 3 | 0 of 11 |

Calls at random times can still cross the close. Each of these runs has 15 restarts, on quiet cores. The rows always matched the calls that had succeeded.

| Load | Failed calls in each run, before | After | Longest call in ms, before | After |
|---|---|---|---|---|
| One socket with 100 calls a second | 0, 1 | 1, 1 | 257 | 209 |
| 20 sockets with 5 each | 5, 6 | 2, 3 | 648 | 422 |

**What is left.** A client that stalls for 4 s is closed all the same, and so is one whose calls take over 2 s together. The [other limits](stopping-server-fails-busy-socket.md#the-window-that-stays) are as before.

**The tests** are those three, beside the restored one in `clients/js/test-long/restart.test.ts`, those in `websocket/drain_test.go`, and `TestAServerWindsDownThoughASlowSocketKeepsComingBack`.

An independent tester (a model) found the restored test as strict as the first. It also found one more caller that is left: a transaction that awaits a call outside itself, on the same socket. The last round keeps that answer, so the transaction is rolled back at 5 s.
One such caller came through a stop, and three that queued for one tenant all failed. The manual now says so.
