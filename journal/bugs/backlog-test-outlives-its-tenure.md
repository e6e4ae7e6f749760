# The test of a full backlog starved its own writer

Status: fixed
Area: tests
Severity: minor

**Found by** CI, under the race detector with all packages side by side. `TestWhatHasAppliedIsNeverRefusedAsOverloaded` took 5.65 s in place of 0.8, and then looked up a tenant that its worker no longer had.
With seven busy threads a core, its writer was replaced in 53 runs of 100.

**Cause.** The test fills the tenure with 16,384 waits for a txid that never comes. Each had the writer probe a standby for it, and each reply had it look through all the waits.
That held the protocol's mutex for up to 1.3 s on end, so heartbeats stopped, and a standby rightly took over. The test also posted its waits without a pause, however far behind the protocol was.
No request waits for a txid beyond the log, so clients can't cause this.

**The fix.** A writer probes only for a record that it has, and the test paces itself. Under the same load it passed 300 runs of 300, and no writer was replaced.

The test checks after each request that the log has grown. It excuses a failed checkpoint only if the tenure has ended, and logs that. It requires the row after the kill whenever the checkpoint succeeded,
and in every run that a resend leaves exactly one.

**Wrong guesses.** That the writer's doubt, after 5 s of stuck answers, ends the tenure: it outlasted a wait of 7 s. That the machine alone starved it: a first repair therefore excused any error of the checkpoint,
which was weaker, and would still have failed when the takeover came sooner. That pacing would do: it left 9 takeovers in 100.
