# What Paddock assumed about the services around it

An independent tester (a model) read other projects' public reports, and tried each on mocks. Seven showed that Paddock assumed something that isn't so. Each of the tester's scripts passes now.
The one about certificates needed a change: it waited for "All is well" with certificates that had 40 s left, of which the status now warns.

| Assumption | What happened | Rule now |
|---|---|---|
| A retry gets a new connection | With HTTP/2, one dead connection stopped cold tenants for 48 to 98 s | S3 is asked by HTTP/1.1. They waited 1 to 3 s |
| The SDK renews keys | It never rereads a file, and uses temporary keys to their last instant | A refusal of keys has it look again, and the request is repeated if it finds others |
| Certificates are read once | The status said all was well after they had expired | One function follows both kinds. The status warns first, and then isn't redundant |
| A lookup fits in a dial's 1.5 s | A silent first name server takes 5 s, so restarted nodes stayed out | A query that is 0.3 s late goes to the other servers too |
| Nothing follows `HTTPS_PROXY` but the SDK | etcd's client and its Raft did, and no worker got ready | Both are told not to |
| An error while loading a dump is the dump's | A pipe that paused was a `BAD_DATABASE` | The body's reader names its own errors |

## Options that lost

- **Renew keys five minutes early,** as the SDK can. That leaves files and wrong clocks, which need the rule for refusals anyway. With that rule, the window adds nothing.
- **Remember each peer's last address.** It would mend our own dials, but not those inside etcd, whose limit of 2 s follows from its election timeout. The resolver is the one place that all dials share. musl asks all servers at once in the same way.
  The cost is that a second server which doesn't know the hosts' names can now fail a lookup that the first was merely slow to answer. The dial is then repeated.
- **Warn with a third of a certificate's life left.** That is when cert-manager and certbot renew, so every healthy cluster would warn now and then. It is a tenth, and 30 days at most.

**Wrong guesses.** Setting the transport's protocols to HTTP/1.1 wasn't enough. The SDK's cloned TLS configuration still offered `h2`, so the server answered in HTTP/2, and every request failed. A test against a server that offers both caught it.
The first version compared new keys with the last that the SDK had given. But the SDK may have renewed them itself since the refused request was signed, and that request then failed. Each attempt now notes its own keys.

## Hedged calls

A wake on S3 makes three or four calls in a row. With one call in 200 late by 0.3 to 1 s, that is over 1% of wakes, so the tail was the p99.

A late call is now sent again. Reads are safe to repeat. Of writes, only the replacement of a head is hedged: it names the old ETag, and none recurs, so at most one copy applies however late it comes. A backup's plain writes have no such guard.
A fixed delay would suit only one server, so each kind of call learns its own 95th percentile, by one multiplication for each call. That bounds the extra calls at a twentieth, also when the whole server slows down.
That was wrong beyond the delay's ceiling of 1 s, as a reviewer (a model) showed: a server that took 2 s got all of 1,000 calls twice. At the ceiling no hedge is sent now.

The storage contract also runs with first copies that apply unanswered, and with some that arrive after their hedges. A hedge that meets its own write reads the head again, as after a lost reply.
If a rival has claimed meanwhile, a `Publish` that applied ends as stale, which its callers allow for. With every write treated so, three rivals took 67 s for 15 updates, since each undid the last. A real server does that to at most one write in twenty.

| 200 wakes a second on six workers, ms | p50 | p99 | Longest |
|---|---|---|---|
| Without hedges | 197 | 811 | 1,292 |
| With | 156 | 283 | 404 |

These are single runs on a crowded machine, against SeaweedFS behind a relay that gives reads a median of 30 ms and writes 60. The medians differ by the crowding. An earlier run without hedges, on a quiet machine, had 143 and 655.
The goal is 250. What is left is the calls themselves: each wake also reads one of the cluster's own heads.
