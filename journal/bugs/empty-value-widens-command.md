# An empty token file runs as the admin, and some commands take an empty flag for none

Status: open

An independent tester (a model) found it. It breaks this promise: commands refuse an empty flag, as from an unset variable, and a read-only token never writes.

## How it showed

1. Start `paddock dev`, and create a tenant with a row.
2. Run the commands below with an empty file or an empty value.

With `--cluster DIR`, or in the folder of `paddock dev`, `paddock shell acme "DELETE FROM t" --token-file ro.token` deletes the rows if the file is empty, as a failed `paddock tenant token ... > ro.token` leaves it. `fleet plan --storage ""` plans stores in place of the bucket, and `fleet plan -- --tls-cert "" --tls-key ""` plain HTTP. `tenant token --expires-in 0s` prints a token that never expires, though `500ms` is refused. The control has a real read-only token, and none of those values.

## Cause

`connection.reach` (cmd/paddock/connect.go) reads an empty token, and `readManifest` then fills in the admin token. `refuseEmpty` is called only by `connection.command`, so `fleet`, `dev` and the nodes skip it. `tenantToken` tests `lifetime != 0`, not whether the flag was given.

## A right result

Each of these exits 1, and changes nothing. No test shows it yet.
