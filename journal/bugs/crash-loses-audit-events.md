# A worker's crash loses audit events

Status: open

Developers (models) knew of it from the log's design. Events wait in memory, and are stored about once a second. A crash loses those that wait, which with storage down
is all since it went down, though their calls were applied. Past 200 refusals, 2,000 SQL calls or 50,000 calls between two stores, the rest are only counted.

An event could be made durable before its call runs. That hasn't been tried.

The expected failure [`crash_loses_audit_events.py`](../../openbugs/cases/crash_loses_audit_events.py) shows it.
