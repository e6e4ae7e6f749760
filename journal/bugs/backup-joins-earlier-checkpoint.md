# A backup that succeeded lacked commits from before it began

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), who read the code behind the promise. 244 overlapping runs on local stores had all been whole. It took a bucket that needs 2 s for an upload.

**How it showed.** A checkpoint that an earlier run had asked for was still uploading. A client committed, and a new run began. It exited 0, and its snapshot lacked that commit.

**Cause.** A writer lets a resend wait for the work of its first send, and knew a resend by its operation, key and body. A backup's call has no key and no body, so every such call looked like a resend of the one under way.

**Fix.** A call with no key joins nothing. Giving only this call a key would have left the trap for the next one. Checkpoints of one tenant still run one at a time.

**Test.** `TestACheckpointThatIsAskedForJoinsNoEarlierOne` in `worker/tenant`.
