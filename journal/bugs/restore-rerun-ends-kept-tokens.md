# Running `restore-cluster` again ends the tokens that applications are using

Status: fixed
Area: access
Severity: outage

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** Restore with `--keep-tokens`, and send the applications over. Then follow the manual: "run it again with the new token, to see the end", or "with `--without NAME`".
Unless you repeat the flag, every application gets `UNAUTHORIZED`. If that run reports the end, no later one can bring the tokens back.

**Cause** [The latest run said what was kept](restore-rerun-revives-retired-key.md). That did no harm while nobody was served before the end.

**Fix** A run without the flag leaves the tokens as they are, and `--keep-tokens=false` ends them. `TestARestoreThatIsRunAgainLeavesRetiredAndNewKeysAlone` checks both.
