# A notice of a changed tenant could name a commit that later disappeared

Status: fixed
Area: replication
Severity: wrong

A reviewer (a model) compared the manual with the promise that no read shows a commit that later disappears. The manual admitted that a notice might.
If a writer took a record and failed before a standby had it, the feed of changed tenants could already have named its txid. The next writer gave that txid to another commit.

A notice went by the end of the writer's log, because the writer doesn't hear at once of a commit that it has delegated (C8).

It now names the last txid that the writer knows to be committed. A survey asks for the acknowledgements that are outstanding, and waits up to 50 ms for them. Any that take longer are left to the next survey.

**Cost.** While the feed is followed, a tenant whose last commit was delegated sends one more message to a standby in each survey. That wasn't measured. Commits still do nothing for the feed.

`TestANoticeNamesNoRecordThatMayYetBeUndone` shows it. Without the fix a notice names txid 2, while only 1 is committed.
