# An admin token that was rotated out works again on empty storage

Status: open

Developers (models) saw it while designing [backups](../backups.md).

The admin token derives from the secret and a generation, which storage keeps. A cluster that starts on empty storage with the old secret is at the first generation again,
so it takes the first token, however that leaked. New storage could draw a random first generation, and deployment tools would then have to ask a worker for it. That hasn't been tried.

The expected failure [`empty_storage_revives_admin_token.py`](../../openbugs/cases/empty_storage_revives_admin_token.py) shows it.
