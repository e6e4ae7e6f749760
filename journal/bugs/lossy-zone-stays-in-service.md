# A zone that loses a fifth of its packets stays in service

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) had one zone of three lose a fifth of its packets to and from the others. With nine workers, the p99 was still 0.6 and 0.8 s after 25 s, in two runs.

## Why

We logged each worker's vitals. Those in the lossy zone knew that they were slow: their round trips took 60 ms, against their peers' 1 ms. Three rules could have taken them out of service, and none did.

- A slow worker stays unless the others would be under 80% busy with its failure domain's work. That domain was a zone, so they had to be under 53%, and the machine was busier. A large fleet would also have let only a tenth of its workers go.
- A worker that crawls needs no such room, but only if its domain is a fiftieth of the fleet.
- A zone that flaps goes out whole. But a lapse is a silence of 750 ms, which takes three losses in a row. In our run the three workers went out that way by chance, after 8, 18 and 20 s, and a request waited 4.9 s.

[Machines that lag](lagging-machines-stall-tenants.md) met the first of these rules too, but this fix does nothing for one that loses no packets.

## The fix

A worker already read the kernel's count of resent packets for each connection. It now takes a partner for flapping if 8% or more of the packets to it are lost, in four samples more than not, while those to two thirds of its other partners arrive.
[All that follows from flapping](../zones.md#flapping) was there: the zone stands by for nobody, its stores are asked last, and it goes out whole, unless only one other zone blames it. No message changes.

We didn't go by round trips, since a zone that is simply far away would then be out for ever. A partner that is down isn't counted, or one silence would keep a zone out for 30 s after its return.
Nor is one with far more traffic than the others, whose tenants would only fill the next link.

In one run on a crowded machine, the three workers went out within 2 s of each other, and the longest wait was 1.7 s. The p99 after 25 s was 132 ms, where the calm one had been 161. In one run on quiet cores, with the data in memory, those were 2 and 4 ms, but the longest wait was 4.0 s. No row was lost or doubled.

`TestWhoLosesManyPacketsCountsAsFlapping` shows it. A zone that loses less than 8% still goes out only by the rules for slow workers.
