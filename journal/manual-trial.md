# A trial of the manual

After [the manual](manual.md) was rewritten, a tester (a model) who had not read the code did five jobs from it alone: an application with Drizzle and a migration that fails on one tenant,
imports and a restore, a cluster of three hosts behind the proxy and nginx with TLS, a restore of that whole cluster, and an upgrade from 0.3.0. The hosts were loopback addresses, so the package and the systemd units went untried.

All five were finished, and no row was lost. The quick start and the imports worked as written. The rest stopped or misled the tester in these places, which are now mended:

| Where | What happened |
|---|---|
| The nginx lines that were "enough" | A request of 2 MB and an import of 3 MB got 413, from nginx's default limit. The example also lacked its `upstream` and TLS |
| Restoring a whole cluster | "Deploy a new cluster" didn't rule out the old plan's folder. With that, `paddock init` exits with 0 and the workers never listen. Nothing said how a plan gets the old secret |
| After that restore | Every command with `--cluster` got 401, since the folder has only the first admin token |
| "Mend the cause, and run `add` again" | `add` doesn't retry a stuck tenant, so it failed again with the old error, after the rows had been repaired |
| `migrate amend` | The next `add` of the unchanged folder is refused, which would stop a deploy script after the upgrade |
| Replacing a host | The steps were spread over two pages, by kind of node, and the table of disasters had no row for it |
| No systemd | Only the output of `fleet plan` and the reference named `fleet run` |
| The id of an upgraded cluster | The log has two different values after `cluster=`, and one of them is etcd's |

## A second trial

Another tester (a model) who had not read the code did five other jobs, on `paddock dev`:

1. It built a Drizzle application with two tenants, through the proxy and over WebSocket.
2. It ran a query and a fix on all tenants, and tried a migration on a branch.
3. It kept a copy of one table from the change feed, and opened an embedded replica with `@libsql/client`.
4. It backed up continuously into a directory, killed and deleted the cluster, and served from a new one.
5. It undid a `DELETE`, and replaced a worker whose disk it had deleted. The `DELETE` was under a minute old, and from before both a migration and the restore of the cluster.

All five were finished, and Paddock lost no row. Tenants' tokens, their history and the feed's cursor all worked in the new cluster. Most refusals said what to do next. These places stopped or misled the tester:

| Where | What happened | What changed |
|---|---|---|
| Undoing a bad write | The table of mistakes said that nothing is lost, but the restore also undid a good commit that came later | Both pages say so, and how to keep the later writes |
| Finding the bad commit | The manual said to guess times and fork. `paddock changes --after 0` showed the commit at once | The manual gives that first |
| `migrate dry-run` before the first tenant | It printed an empty table and succeeded, which looks like a pass | It says that it ran nothing. It still exits with 0, so that a first deploy goes through |
| A migration on a branch | The shell commits each statement. Drizzle's file failed after its `DROP INDEX`, so the second try failed there. A rebuild that passes as a migration was refused for its foreign keys | The page on migrations says both |
| A script over WebSocket | It printed its rows, and was still running when it was stopped 6 s later | The page says to close the client |
| The replica's file | Its example used `acme.db`, which the quick start's export had just made, and the client failed with `InvalidLocalState`. The application's `ws://` URL failed too | The file has another name, and the page rules out that URL |
| A copy from the feed | Only the reference said that a snapshot or a dropped table comes without deletes | The guide says so |
| "Keep the cluster's secret" | The page didn't say which file that is, and the tester had to guess that `paddock dev` would take an old one | Both are stated |
| After restoring the cluster | The proxy's token was refused and the replica got `START_AFRESH`. The steps mentioned neither | Step 5 has both |
| "There is no hurry" to replace a worker | With three workers, the status said "Not redundant". The row had no link to how a worker is started | The row is corrected |
| A write to a tenant that is behind | The manual promised `CONFLICT`, but a transaction's `COMMIT` gets `STREAM_EXPIRED` | The manual names that code |
| Drizzle's dialect, and the proxy's `--url` beside `paddock dev` | Both had to be guessed | Both are stated |

That `STREAM_EXPIRED` also began with "run it again", which can't help, and [no longer does](bugs/refused-commit-says-run-again.md). Two rough edges remain. `paddock changes --after` takes no time or txid, so it can't start just before a mistake.
And no command puts back only the deleted rows.

## A third trial

Before release 0.6.0, a third tester (a model) who had not read the code went from a fresh clone through the README and the quick start to three zones on loopback addresses, with the unpacked Debian package and no systemd.
It ran two bookkeeping applications through the proxy, with two tenants and migrations each: one in Drizzle, and one in Django through the SQLite library. Then it used a backup, a tag, a legal hold, rights for one table, and a shred.

The README's session, the quick start and the deployment worked as written. While both applications wrote, it killed the zone that had all four writers, with SIGKILL. None of 1,878 acknowledged transactions was lost, the longest took 0.11 s,
and the only errors were two of `STREAM_EXPIRED`. These places stopped or misled the tester:

| Where | What happened | What changed |
|---|---|---|
| `backup restore` | Every call failed, since its route refused a new parameter | That was mended meanwhile, and had not been released |
| Django's migrations for all tenants | The page gave only a link. The tester guessed `sqlmigrate`, which worked. But Django didn't know, so `manage.py migrate` rebuilt the table again and emptied the new column | The page has the commands, which also write Django's own row. A test runs them |
| Django's "one template" and `makemigrations` | The link led to another page, and the command warned without `TENANT` | Both are corrected |
| The library's first example | It exported a tenant's token as `PADDOCK_TOKEN`, so later commands of `paddock` got `FORBIDDEN`, and didn't say why | The example sets it for one program, and the error names the variable |
| `migrate status` | It said "There are no migrations" while another group had two | It names its group |
| A write to a tag with the admin token | "The token is read-only" was untrue | The error names the past too |
| `tag list` | It asked for "one of the flags in the group [tenant group]" | It says what to give |
| Tagging "when the month has closed" | Books often close after the month's end has left the history | The first sentence says seven days |
| Drizzle's errors, a misspelt table in `--allow`, and `PATH` in the README | `error.code` is undefined, the token is made all the same, and only the quick start named `~/go/bin` | Each is stated |

Some rough edges remain. `backup export` of a shredded tenant says that the place "still has a copy", and only the command that it suggests says that nothing can read it. `backup run` said that it had 5 tenants and read 7, since that count has more than live tenants.
A first `migrate dry-run` passes where `add` then asks for `--has`, and fails for a group that `add` would create.
