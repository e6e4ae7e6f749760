# A group of six made no backups after a holder restarted while another was down

Status: fixed
Area: backups
Severity: outage

**Found** by the developer (a model) of groups of six.

**How it showed** Tenants were served, but every backup failed until the third holder was back or replaced. That included the case that six stores are for: a power cut after which a zone stays off.

**Cause** A holder that has restarted can't know that it has every file until it has heard from both others (V5), so the group listed none.

| Option | Outcome |
|---|---|
| Give holders proofs of their disks, for files only | It needs a new rule beside V6, and no proof survives a power cut |
| List the files of any two holders, for every caller | A purge could report success and leave a file, and the audit log could lack events with no sign |
| Do that only for callers that check the result, or can bear a gap | **Chosen** |

**Fix** A backup takes the files that two holders have, since it compares them with what the head needs anyway. If content is lacking, it names the tenant as missed. If history is, it says so, and tries that tenant again in its next run.
The sweep of notices takes the same listing. So does a creation under a name that was used before, since the janitor sweeps again later. In `paddock verify --group-size 6 --roles store --duration 3m --rate 100 --seed 163226249`, such a fork had got 504 after 11 s.
The erasing of purged tenants, the expiry of history and reading the audit log still wait for the third holder.

**Tests** `TestABackupGoesByTheFilesAtHandAndFetchesTheRestLater` and `TestANameIsUsedAgainWhileFilesCannotBeListedAndTheJanitorComesLater`.
