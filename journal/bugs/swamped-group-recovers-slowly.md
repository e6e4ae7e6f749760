# After a burst of wakes, stores on thin links sometimes stay swamped

Status: open
Area: storage
Severity: outage

- Symptom: Many requests to sleeping tenants fail for minutes, under a load that was carried before
- Trigger: Thousands of tenants wake at once, while the links to the stores are already nearly half full
- Remedy: Hold back the traffic to sleeping tenants until the stores are idle, or give them more capacity

A developer (a model) found it before 0.6.0, by running the script of [an earlier bug](swamped-group-stays-down-again.md) again. So that fix helps, but isn't enough. The script checks only whether requests are served.

**How it shows.** Six workers open 70 sleeping tenants a second, through links of 1 Mbit/s to the stores. Once, 3,000 more are asked for. From 70 to 100 s later 2,100 requests come, and the script wants 1,400 served.
Each run had three cores, which in all but one were shared with other work.

| Build | Served in each run |
|---|---|
| 0.5.0 | 888, 2,140 |
| Three builds on the way to 0.6.0 | 90, 803, 1,301, 1,324, 1,373 (on cores of its own), 2,100, 2,104 |

Those are too few runs to say whether 0.6.0 is worse.

**Cause.** Not traced. Most runs that fail have a dip about 70 s after the burst.
