# Workers that are down while the coordinators move are forgotten

Status: fixed
Area: cluster
Severity: minor

**Found** by an independent tester (a model), with one worker down. [That form is fixed](foreign-directory-joins-two-clusters.md), and this is what is left.

**How it shows** Two workers of three are down. The coordinator starts empty at a new address, and the other nodes restart with the new `--coordinators`. `node list` then lacks both workers, and the status doesn't name them, though it says that the cluster isn't redundant. By reading, the same happens if a worker restarts once more before it has met a second.

**Cause** Only the nodes' cached views remember a worker that is down. A node whose coordinators' addresses are all new to it sets its view aside, since the directory may be another cluster's. It takes the workers back once it meets a second worker of its storage, and here none runs.

**A wrong guess** The cause above says that only the views remember. Storage does too, since every worker enrols there. Trusting the view at once would have brought back a foreign directory's workers.

**A worse form**, found by the developer (a model). If the coordinators and the running workers had all lost their directories, the status said "All is well" with a worker down.

**Fix** The status and `node list` add, as down, each enrolled worker that is neither removed nor in the view. No view changes and nobody dials them, so what keeps two clusters apart is untouched.
A worker lists the enrolments once, when it is first asked, since its view forgets nobody while it runs.

**Cost** Until that listing has succeeded, `node list` waits up to 1 s for it, and the status notes its failure. A worker that was forgotten and never removed now keeps `status --wait` from succeeding, as it already made revocations fail.

**Limits** Such a worker has no domain in the list. It isn't listed while the coordinators can't be reached, or by a worker that hasn't reached storage: the status then says *not redundant* for that reason.

**Tests** `TestAWorkerThatOnlyStorageRemembersIsDownUntilRemoved` in `e2e` fails without the fix. `TestAMigrationNamesAWorkerThatOnlyStorageKnows` checked its own set-up by the worker's absence from the list, which was this bug. It now checks that the list has no domain for it, as any view would.

**A verdict on the changed test**, by an independent checker (a model). It is as strict as before. Its assertions are unchanged, and its set-up's check still fails if the cached views are left in place.
