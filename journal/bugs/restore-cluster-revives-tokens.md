# `restore-cluster` brings back tokens that were revoked since the snapshot

Status: open

Developers (models) saw it while designing [backups](../backups.md).

A revocation after the snapshot is in nothing that a restore reads, so the restored cluster takes those tokens again. A restore could end every token unless the operator
says to keep them. That hasn't been tried.

The expected failure [`restore_cluster_revives_tokens.py`](../../openbugs/cases/restore_cluster_revives_tokens.py) shows it.
