# A damaged part of the index keeps a restore from ever ending

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** The new cluster serves and takes commits, but no listing gets past the damage, so it can never be backed up. `--without` took only names, and nobody knows which names the part had. The author had noted that.

**Fix** `--without` also takes the key of a part, or of a layer's block, and the complaint gives that key and the range of names. The command accepts it only if it finds the damage too.
The whole range goes. Taking the block for empty would have kept more tenants, but other layers would then show some as they were earlier, or bring back deleted ones, with nothing to say which.

`TestARestoreFinishesWithoutADamagedPartOfTheIndex` and `TestAViewWithoutADamagedBlockShowsNoTenantAsItWasEarlier` show it.
