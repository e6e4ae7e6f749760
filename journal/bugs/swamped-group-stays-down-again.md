# After one burst of wakes, sleeping tenants stay out of reach under a load that was carried before

Status: open
Area: storage
Severity: outage

**Found** by an independent tester (a model) in 0.4.0. [The same bug](swamped-group-stays-down.md) was fixed in 0.3.0, and has come back. Its script had long been failing in its set-up, so nobody noticed.

**How it shows** Six workers open 70 sleeping tenants a second, through links of 1 Mbit/s to the stores, and clients retry for 30 s. Once, 3,000 more are asked for. From 70 to 100 s later, 0 to 143 of 2,100 requests were served, where 0.3.0 served 1,527 to 2,294.
It showed in 6 of 6 runs on three cores, and in 2 of 4 on 32. Service is promised to return by itself when the cause goes.

**Cause** It isn't traced, and no fix was tried. The way that tenants wake was redesigned after 0.3.0.

**Test** The expected failure [`swamped_group_stays_down_again.py`](../../openbugs/cases/swamped_group_stays_down_again.py) judges the time from 40 to 60 s after the burst, to be short. Each 10 s served 700, 76, 0, 0, 0, 0 and 3 requests, and all of them without the burst. Judge a fix over a longer time too.
