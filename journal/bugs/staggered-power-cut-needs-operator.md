# A tenant on three disks can still need an operator after a power cut

Status: open
Area: replication
Severity: outage

- Symptom: Tenants that commit on three disks get 503 after a power cut, with nothing lost
- Trigger: A worker stays off, and another was late or lost its power before the rest
- Remedy: Start the missing worker, or run the `paddock node remove` that the status gives

**Found** by independent testers (models). With a worker left off, [3% to 35% of the tenants waited](../three-disks.md#what-a-second-tester-tried) if a zone had failed just before the rest. On a crowded host up to 0.7% waited after a single cut.

**Cause** When a standby is late or gone, its tenant goes back to two disks. If one of those two then stays off, the other can't prove that its disk is no old copy. Nothing is lost, and `paddock node remove` ends the wait.

**Why no fix is possible** A second developer (a model) checked the argument. Once a standby is down, the writer must go on with the other, or one fault would stop commits. Then take two runs.
In one, the power fails. In the other, those two acknowledge one more commit, and the writer comes back on a copy of its disk from just before it, which is one bad disk.
With the second standby off, all that runs is the same in both. To serve the first would lose a commit in the second.
The only other witness is storage, so each commit on two disks would have to wait for a write there, and would stop whenever storage was down too.

A third developer (a model) put both halves in the model. In `full/off/power-one-worker-on-two-disks` a writer may go back to two disks, and the tenant is left waiting.
Taking any two answers ends that wait (`full/ok/by-setting-would-not-wait`), and loses a commit (`full/naive/W3-by-setting`). So that wasn't built.

**Test** The expected failure [`staggered_power_cut_needs_operator.py`](../../openbugs/cases/staggered_power_cut_needs_operator.py) kills one standby, commits, cuts the power, and leaves the other standby off. With one cut for all, the tenant is served.
