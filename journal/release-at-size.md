# Release 0.6.0 on separate machines

## A real loss of power

**The question,** written before the run: when every machine loses its power, and with it whatever wasn't fsynced, is anything lost from encrypted tenants whose turns are being lent?
One machine can't tell, since a killed process keeps its page cache.

**Nothing was lost.** The build was of 0a119955's code. Six machines of three cores had a worker each, and three of them a store and a coordinator, with the default settings but `--idle-after 5s`. We set the three zones 8 ms apart, so that loans paid.
Two more machines, in two of the zones, each recorded 30 tenants for 330 s:

```sh
paddock verify --url URL --token TOKEN --faults external --kms file:///KEY --duration 330s --tenants 30 --rate 500 --large-mb 2   # one of them with --proxy
```

All six lost their power five times, once only 7 s into the recovery from the last. One machine lost it once alone, and one zone once. Before each restart we deleted the proofs in memory, as a real cut would.
Both records kept every promise that was judged, in 154,547 and 145,919 operations. The workers lent over 800 turns in the first 35 s, and 929 in the 40 s before the last cut. The longest outage was 9.2 s, of which the machines were off for 4, and nobody had to step in.
No machine stayed off in this run.

## A tenth of the target, with faults

**The questions,** written before the run. The balancer now goes by a worker's queue. Does this build then serve 15,000 commits a second on twelve starved workers as well as 0.5.0, which [it didn't before](gains-on-separate-machines.md#the-third-run)?
And what do tenants see there during an upgrade from 0.5.0, when one worker limps, and when a zone goes silent? On one machine, all workers share the cores and the disk, so no worker is full or slow by itself.
