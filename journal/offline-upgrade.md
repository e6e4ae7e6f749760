# Serving nothing below level 3

## The problem

Release 0.5.0 could run at levels 1 and 2, and there it kept their faults on purpose. A cluster from 0.3.0 read `'1.1'` for `'1.10'` until `upgrade finish`, and an update stored that for good.
About 45 branches asked for the level, and each fix had to be thought through three times.

Deleting those branches was easy, but then no earlier cluster could start, since `upgrade finish` needs a cluster that serves. A node can't just raise the level when it starts:
it can't tell a stopped cluster from one that it is cut off from, and its level would end every old node that it met later.

## Options

| Option | |
|---|---|
| Go through each release in turn | From 0.3.0 that serves the wrong defaults on the way, and users need programs that they may no longer have |
| New nodes wait, and a command tells them all over the network | One call for a whole fleet. But the list of nodes is in storage, and stores of 0.3.0 convert their directories as they start, so a refusal would already have cut off the way back. Each role would need a waiting mode |
| A command that raises the record in storage | Needs running stores, with the same conversion. Stores and coordinators don't read the record anyway |
| **A command on each host, which raises its directories** | Chosen. It needs no node and no storage, and is the same for stores, a bucket, `paddock dev` and a fleet |

The command writes the file that a node saves when it hears of a level. So it adds no state: a raised node is one that has heard of a finish, and a node that was overlooked is one that
[missed it](upgrades.md#the-race-with-upgrade-finish). Each file is replaced atomically, so an interrupted run needs no recovery.

| What `upgrade finish` checks or does | Here |
|---|---|
| No node runs the earlier release | It locks the local directories, and greets every address in their saved views. Only a refused connection, or a node at level 3 or above, passes. Silence needs `--assume-stopped` |
| No continuous backup runs the earlier release | Not checked, since its marks are in storage. A backup of 0.4.0 reads the level after its records, and exits. The next `upgrade finish` checks the marks |
| It raises the record | The first raised worker does, before it serves. To leave that to the worker's periodic check would have let a backup understate its level meanwhile |

It made the wait of a worker among nodes from before levels needless, so that went too.

## What the review of the deletion found

- A node that knows no level acts at its release's oldest, which is 1 for 0.5.0 and 3 for this one. Two such workers could meet if `paddock init` was interrupted. Now a worker waits until there is a level.
- The first level's form of replication's messages would have been misread, and is now refused.
- The digests of the oldest level's forms come from 0.5.0's own code at level 3. Twelve differ from those of level 1.

## What was tried

A developer (a model) ran each release's real program: 0.1.0, 0.2.0, 0.3.0, 0.4.0, and 0.5.0 at level 2.

| Tried | Result |
|---|---|
| The command beside a running cluster, on a stopped node of one, and with the others paused | Refused each time. The earlier release then started again |
| The new program after a kill, with commits in the logs | Refused, with no file changed. After the command it had every row, and `'1.10'` where the release had read that |
| The earlier program afterwards, on stores | Exits, by the level or by the stores' format |
| An overlooked worker comes back on a bucket, with its old program | 0.4.0 exits, and 0.1.0 serves nothing. 0.2.0 and 0.3.0 refuse tenants that the new release has written, but took a write for a cold one. The new release then read that row |
| A roll under load from 0.5.0: half-way, back, all the way, and `finish` | No request failed, and the books were right. The longest transaction took 729 ms, on a busy machine |

**What is left.** We looked for something in storage that 0.2.0 and 0.3.0 would refuse and 0.5.0 would read, to shut such a worker out. The record and the storage's identity have no such field.
That was wrong: the identity's head has one. And [such a worker could erase the groups](bugs/overlooked-worker-erases-groups.md), so it is now shut out when it starts. One that never stopped is not.
Those releases also ignore the level's file, so they still start on a raised directory until the new release has written there.

**A wrong guess.** The first version left the file to whoever ran the command. After `sudo`, the node couldn't have read it. It now goes to the owner of the directory's lock.
