# A log's first segment could go missing unnoticed, and its tenants' commits with it

Status: fixed
Area: replication
Severity: loss

**Found by** an independent tester (a model), by reading. A developer (a model) showed it on the real program.

**How it showed.** A new tenant commits 20 rows. Others write 21 MB, and are put to sleep. All three workers are killed 13 s after their start, and the first segment of each log is deleted.
After a start the tenant answers "no such table", and the status says "All is well". With one log whole, the rows stay.

It takes a tenant that opened in the last 20 s or so, whose entries all lie in that segment, and no later record of another that is still open and began there. Two earlier tries lacked one of those, and the tenant rightly waited.

**Cause.** A start took the first file for the log's front, since a released segment and a lost one are both just missing. A replica of a series that was still in use then counted as one that a power cut had kept from the disk.

**Fix.** An empty file's name says where the front is. It moves, and the folder is synced, before any segment is given up. A first segment that begins later is damage.

**Rejected.** To doubt the series in the first entry that a start finds needs no file. But after an ordinary release, a power cut would then make tenants wait.

**Cost.** One more fsync of the folder for each burst of released segments, off the commit path. A log without that file, as 0.2.0's, or one whose disk had no room for it, is taken as it is found.

**Tests.** `TestAFileThatIsMissingOrCutShortIsDamage` now harms the first segment too. `TestOnlyASegmentThatWasNotReleasedIsMissedAtTheFront`.
