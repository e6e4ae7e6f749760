# On a slow disk, a resend waits while other answers are erased

Status: open

**Found** by an independent tester (a model), who tried [the fix that keeps answers on the disk](held-answers-refuse-transactions.md). It is a regression of that fix. Nothing is lost, and the answer is right.

**How it shows** A worker keeps enough large answers for resends that they go to its disk, and each call that writes to that disk takes 50 ms. One tenant with 8 answers of 600 kB goes to sleep.
A neighbour's resend then takes 15 s, while its writes take under 0.1 s. Before the fix the resend took 0.4 s. Under steady load resends took up to 26 s, and the status said that all was well.

**The promise** Under one fault and no overload, SQL is answered within 10 s.

**Cause** `shelf.get` in internal/worker/engine/shelf.go waits for the shelf's one mutex, with no deadline. Each answer that ends starts a goroutine that holds that mutex while it erases, with one call for each 16 KiB. Any number of those can be ahead.

**Case** `openbugs/cases/slow_disk_delays_resends.py`.
