# A restored cluster refused a resent COMMIT that it had

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), by resending each tenant's last requests after the loss of a region.

**How it showed.** A `COMMIT` on a baton, sent again with its key, got 400 and the advice to start a new stream, though the restored tenant had the commit and its receipt. An application that then ran the transaction again would have applied it twice. Requests without a baton got their first answers.

**Cause.** Each cluster signs batons with its own key, and the signature was checked before the receipt was looked for.

**Fix.** Before a writer refuses a baton's signature, it looks for the request's receipt. That needs the same key and the same body, and trusts nothing in the baton.

**Test.** `TestABackupSurvivesTheLossOfEveryDisk` in `e2e`.
