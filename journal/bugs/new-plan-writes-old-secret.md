# After the secret is replaced as the manual says, the next `fleet plan` writes the leaked one back

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- Rotating a key keeps old tokens. A new secret ends all tokens and keeps the data.
- A new plan keeps the secret and flags. It refuses to move two stores of a group or change storage.

## How it showed

For a leak, docs/operate.md says to give every node a new secret. The script puts one into each `fleet/hosts/HOST/secret`, the files that are installed on the hosts. It then adds a host and plans again. The command exits 0, all four hosts' folders have the old secret, and it says to copy them to each host. 2 of 2 runs. Only the files are checked; no node is started. The control also replaces `fleet/secret`, which that step of the manual doesn't name.

## Cause

internal/deploy/fleet/files.go reads only `fleet/secret`, and it overwrites each host's copy without comparing them.

## A right result

The plan keeps the hosts' secret, or refuses and names the files that differ. The manual must name `fleet/secret` too, since a plan can't see a change made only in `/etc/paddock`.

The expected failure [`new_plan_writes_old_secret.py`](../../openbugs/cases/new_plan_writes_old_secret.py) shows it.
