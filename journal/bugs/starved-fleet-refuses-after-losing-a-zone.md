# On starved machines, a zone's loss or restart overloads the rest

Status: open
Area: cluster
Severity: outage

- Symptom: Some tenants' requests wait for over 10 s, or get 429, for up to a minute
- Trigger: A zone falls silent or restarts, or a third of the workers stall, and the rest must then work near their peak, as when other guests take much of their time
- Remedy: Give workers cores of their own, and room for a zone's loss without any that is slow. Upgrade at a quiet time, and a host at a time

A developer (a model) found it on [twelve virtual machines](../release-at-size.md#a-silent-zone), where release 0.5.0 did better when a zone fell silent. An independent tester (a model) repeated it on one machine, with six workers at 60% of their peak. Nothing was lost or wrong.

**Cause.** One was that [a full worker's gate emptied into its loop](gate-empties-into-the-loop.md), which is fixed. With a silent zone 10 to 28% of requests still fail, where 25 to 49% did, and some still take 15 s.
The tester found that a cold tenant costs about 10 ms of CPU, and that connections take the page cache's memory. Survivors at 90% of their peak have too little to spare for either. [The redesign](../overload-redesign.md) has the runs, and what to try next.
