# Keeping released data readable

**Problem.** Data that one release stored must open in every later one. Each format starts with a version, but a version
only helps if whoever changes the format notices. Tests that encode and then decode pass after any change to both sides.

| Option | Catches | Misses |
|---|---|---|
| Fixed bytes for each format | A changed layout | A changed meaning, such as which files a head names, or how a key is fingerprinted |
| Build the last release in the test, and upgrade from it | Both | It needs the history and the old dependencies, which a shallow clone lacks |
| **The disks of a killed cluster, and what its clients knew** | Both | Formats that only travel between nodes, and the layout of an S3 bucket |

Only the third was built. The first archive has three workers and three stores, five tenants, and about 540 kB compressed.
Opening it twice, the second time from storage alone, and forking every recorded point took 7 s on a busy machine.

**Time** is the trap. Receipts last 24 hours and history 30 days here, so the test would have passed today and failed
tomorrow. It sets the nodes' wall clocks back to an hour after the archive was made.

**A wrong guess.** Two hash libraries looked like one too many, and XXH64 was replaced with XXH3 throughout. A test that
pins a name's slot failed: the slot is part of every file's key in a store. The change was dropped.

## Later archives

A tester listed what no archive had. Much of it is written only after trouble, or at a size, so `e2e/released_past_test.go` gives the saved cluster such a past.

| For | It |
|---|---|
| Dates in doubt | Starts with one worker, whose only other clock is a minute off |
| `.inspected`, `.stores` and a table of Pebble's | Restarts the stores, accepts the loss of two, and adds a group |
| A label with a branch | Puts a log back to a copy. Deleting its segments didn't do: that makes a new directory |
| A second branch of the index, and a block of leaves | Imports 280 MB of zeros with 40 rows among them, which is stored in 27 kB |
| A bound volume of receipts | Checkpoints 48 answers of 650 kB, which are too large to merge |

The catalogs of those 48 checkpoints compress badly. With three stores' copies and the backup's, the archive had 1.8 MB, so only the bucket's has them.
