# Workers that are down while the coordinators move are forgotten

Status: open

**Found** by an independent tester (a model), with one worker down. [That form is fixed](foreign-directory-joins-two-clusters.md), and this is what is left.

**How it shows** Two workers of three are down. The coordinator starts empty at a new address, and the other nodes restart with the new `--coordinators`. `node list` then lacks both workers, and the status doesn't name them, though it says that the cluster isn't redundant. By reading, the same happens if a worker restarts once more before it has met a second.

**Cause** Only the nodes' cached views remember a worker that is down. A node whose coordinators' addresses are all new to it sets its view aside, since the directory may be another cluster's. It takes the workers back once it meets a second worker of its storage, and here none runs.

**Not fixed** Trusting the view at once brings back the foreign directory's workers. No other way was tried.

**Case** `openbugs/cases/moved_coordinators_forget_workers.py`.
