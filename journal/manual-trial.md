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
