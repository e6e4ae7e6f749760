# Closing a WebSocket's stream rolls back its transaction, with no error

Status: limit
Area: clients
Severity: loss

- Symptom: Statements commit one by one, though a `BEGIN` came before them
- Trigger: Your program manages its own WebSocket streams, closes the one with the transaction, and goes on with another
- Remedy: Keep the stream until you have committed. `@libsql/client` does

It is what remains of [an earlier bug](dropped-stream-forgets-its-begin.md). A temporary table goes with its stream in the same way.

**Why no server can prevent it** By the protocol, to close a stream is to roll back, and the program has asked for that. The next stream's statement is that of any client outside a transaction.
A `BEGIN` that asks for rows [is refused if it comes first on its stream](../websocket.md#what-cant-be-told-apart). One that asks for none has the bytes of a library's own `transaction()`.
