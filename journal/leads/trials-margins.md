# How near the trials come to their bounds

A developer looped `trials` on 7 cores of a shared machine, and logged each fault's longest wait and repair. That found [rival updates](../bugs/rival-updates-undo-each-other.md),
[falling usage](../bugs/usage-falls-at-a-writers-next-lease.md) and [a learner's long wait](../bugs/learner-waits-for-a-dissolved-cluster.md). With those fixed:

| Side by side | Runs | Result |
|---|---|---|
| 8, of all the tests | 3 | All passed. No single request under one fault took 7.5 s, and no repair 15 s. Waits of about 5 s are common when a worker dies, as its open transactions would cause |
| 20, of the scripted tests | 4 | All passed. The longest answer took 7.5 s, beside a worker without storage |
| 10, of the tests with the most traffic | 4 | All failed on a bound on time. No promise of safety broke |

In the last row a create with no rival took over a second. The [guarantees](../../docs/guarantees.md) don't hold on a machine so starved, but what gave way first is worth a look:

- **A name that is created, forked to and deleted at once.** Those calls got 504, and SQL for the name 503 in place of 404. A creation gives a rival's claim only 0.5 to 1 s to get its head, however slow storage is,
  where a takeover and an update give up to 3 s. So they probably undo each other. That was neither confirmed nor changed.
- **A fork at a time** took 9.8 to 10.2 s, and mostly succeeded. It needs a checkpoint, a replay and a creation, each with a wait of its own. Where the time went wasn't found.
- **A coordinator that is restarted twice within a second** sometimes takes 7 to 10 s to return, probably since etcd dropped its change of members.
