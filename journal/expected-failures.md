# Expected failures

## The problem

Each open bug needs a test that passes while it shows, and fails once it is gone. Testers had left a script for each, on ten harnesses that overlapped.
With so many cases, one flake in a hundred runs of each would fail most runs of CI, and all of them had to fit in six minutes on 32 cores.

## The choice

The scripts were rewritten as typed Python on one harness, `openbugs/rig`, and one Go test runs them from a table. A case is deleted when its bug gets a fix and a test in Go.

| Source of flakes | What was done |
|---|---|
| Clashing ports, and processes left behind | Each case has its own network, mount and process namespaces. Ports are fixed, and nothing cleans up |
| Other cases' load | Each is pinned to cores that no other has, so it meets the same machine on 4 cores as on 32 |
| Other cases' fsyncs | Its folder is a tmpfs. A case about a disk makes its own |
| A crash that passes for the bug | Python exits 1 on any exception, which was also the scripts' code for "the bug is there". The verdict is now the last line printed |
| Races, and bugs that need load | The table marks them, and a miss is only logged. Nothing is run again |

The price of that mark: such a case doesn't fail when its bug is fixed, so the test of the journal's `Status:` lines has to catch it.

Several scripts showed a bug in three or four ways. Where the ways share a cause, the case keeps one or two, and the journal has all.

## Wrong guesses

- That a cut could mark a connection when it is made. Only the dialler's packets say whose connection it is, so one packet from the other end could pass first,
  and `mtu-black-hole-no-failover` lost its fault. Connections are now marked as they are dialled.
- That the program would be too slow on one core. A cluster of seven processes is ready in about a second there.
