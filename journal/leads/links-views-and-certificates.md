# A trial of the late fixes to links, cached views and certificates

An independent tester (a model) ran real processes: three workers, three stores and one coordinator. Nothing was lost, doubled or answered untruly.

## Found

Neither showed in a build from before these fixes.

- With the stores 100 ms away each way, forwarded SQL that was reading a few dozen pages from storage got 504 at 9.5 s. Sent to its writer, it got 200 after 18 s. By reading, neither a rehearsal nor fewer than 64 page reads in one step made a report.
- After the only coordinator had moved and every other node had restarted with its address, a worker that was down left the list of nodes, and `status --wait` passed.

## What held

| Tried | Size |
|---|---|
| Histories on links of 1, 3 and 8 Mbit/s and 1 Gbit/s, under kills, pauses and TCP resets. Every 200 applied once, no 503 or 429 applied, no transaction was split, and no read was stale | 4 runs of 90 to 100 s, 38,648 operations |
| Slow work on lagging links: waits for cores and for memory, long SQL, large commits and answers. The longest waits were 12 s, so few passed the limit | 116 requests |
| S5: a paused store, a namesake on another cluster's directory, restarts of its peers, and then the old process wakes. It exited wherever a real replacement had run. After only the namesake and a restart of both peers it rejoined, with the data right | 4 orders, once each |
| One worker's expired certificate: imports, exports, forks, transactions and other commands, directly and through the proxy | 236 commands |
| The case of the half-open handshake | 8 bursts of resets |

## Leads

- At 8 Mbit/s, three requests took 10.7 to 12.4 s. No worker logged 11 s, so their own worker was probably paused. That wasn't traced.
- With no trusted authority and one worker dead, a command takes its whole 15 s to report the certificate.
- By reading, a report of waiting counts as 1 ns of running, and so uses one of the two refunds of `Reruns.Refund`.
- By reading, two requests with one key at one worker share an entry in `slowAttempts`, so the earlier hears no more reports.
- Not tried: a forgotten worker that is only cut off, during a key's retirement or an upgrade; `--etcd`; later groups of stores; S3.
