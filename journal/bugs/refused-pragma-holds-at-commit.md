# A refused PRAGMA took effect when its transaction was run again

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** In a concurrent transaction, a script with `PRAGMA ignore_check_constraints=ON` was refused, since it didn't set the switch back. The client went on, another wrote meanwhile, and the `COMMIT` stored a balance of -50 under `CHECK (balance >= 0)`.

**Cause.** The PRAGMA was run, and so added to the transcript, before the guard judged it and put the session back. The replay at the `COMMIT` set the switch again. Reading the code found a second way: a PRAGMA that failed on its arguments had set its switch already, and no guard saw that.

**Fix.** Nothing is taken back any more. The guard asks the connection what a PRAGMA would do, and refuses it before it runs. A switch is set as the last step of its statement, so one that fails has no effect. A PRAGMA that may be refused is prepared twice.

**Test.** `TestAPragmaThatFailedHasNoEffectWhenItsTransactionRunsAgain`.
