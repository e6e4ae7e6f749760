# A dump that is sent as plain SQL never takes the migrations that it lacks

Status: open

The developer (a model) who made [the shell refuse such a dump](dump-into-cluster-with-migrations.md) noted what was left. A new tenant takes every migration before its first SQL,
so rows that are then loaded from an older schema's dump miss those that change data. The server can't tell a dump from any other statements.

The expected failure [`dump_as_sql_misses_migrations.py`](../../openbugs/cases/dump_as_sql_misses_migrations.py) shows it.
