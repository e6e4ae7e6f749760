# A stopping server told a WebSocket's statement only to try again, though its transaction was gone

Status: fixed
Area: clients
Severity: refusal

**Found** by `TestARestartBesideASilentNode`, once, on a starved machine. Release 0.6.0 had it too.

**How it showed** A `BEGIN` waited for over 5 s while its worker stopped. The next statement got `UNAVAILABLE`, where any refusal inside a transaction must be `STREAM_EXPIRED`. Nothing could commit by itself, since that socket runs nothing more.

**Cause** A socket that has stopped gave every late request one error, and had forgotten its streams.

**Fix** It remembers which streams had a transaction. `TestAStatementOfATransactionThatADrainHasEndedHearsOfThat` shows it.
