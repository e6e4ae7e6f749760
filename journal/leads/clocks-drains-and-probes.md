# Trying the fixes of clocks, drains, hung disks and restarts

By an independent tester (a model), on the real program. It found no bug.

## What held

| Tried | Count |
|---|---|
| Random requests of several statements, replayed in SQLite, with those after `SQLITE_BUSY` | 33,365 statements; 4,867 keyed resends |
| Of those, requests that were refused for their stamp, and sent again with a new key | 111 in a 200; 502 in a 504 |
| The same in pipelines and cursors, with `RELEASE` or `COMMIT`, through any worker | 22 committed once. 3 whose writer was killed between the sends were lost whole, and said so |
| Go clients whose clocks jump several times a second, with a checker, through kills, stops, pauses, cuts, moves and a paused proxy | 4,469 acknowledged writes, 31 faults |
| A used key with another time, a time in 0.2.0's spelling, and a `sql.Conn` after each kind of failed `Commit` | Once directly, and once by the proxy |
| A worker that is paused for 8 s, or for 40 spells of 0.3 s, doesn't blame its disk | 1 run |
| With every worker's probe held for 20 s, small writes go on and no lease moves. Large ones get 503, as before | 1 run |
| Without coordinators, a drain outlasts restarts and can be undone, and a stop drains nobody | 6 steps |
| Three coordinators that are killed or wiped, some again while they join | 23 rounds; all well within 10 s |
| All workers paused for 6 s as they start | 4 rounds; all served within 0.5 s of waking |

## Leads

- Read, not run: a stream that is held only for a resend doesn't count towards the 256, and nothing looks for room when it begins another transaction.
  A tenant has at most 8 such, and gets no new stream while 256 are in use, so it stays at 264 or fewer. Their memory is counted.
- Not tried: reads that hang, a store on another cluster's directory, a disk that is really saturated, and the JavaScript client.
