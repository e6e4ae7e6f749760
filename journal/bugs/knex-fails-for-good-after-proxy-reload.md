# After a proxy's reload, Knex failed every call

Status: fixed
Area: clients
Severity: outage

**Found** by an independent tester (a model).

**How it showed** From 75 s after a reload, every call failed with "Client is closed", until the application restarted.

**Cause** The old proxy waited for `@libsql/client` to change sockets, and then closed those that remained. `@libsql/sqlite3`, on which Knex runs, never opens another.

**Fix** After those 75 s it closes only the sockets that have no open stream. It serves the others until their clients close them. This holds for a reload from a proxy that has the fix, and [not for a stop](knex-keeps-broken-connection.md).

The cost is that an old release can go on running beside the new one, for as long as such an application does. It is also the new proxy's parent meanwhile, so systemd wouldn't hear of that one's crash. The old proxy therefore [exits once its port has no proxy](stopping-one-old-proxy-ends-older-ones.md).
None of this was tried under a real systemd.

**Rejected** To pass the socket to the new proxy would need a format for its streams, texts and TLS state that every later release reads.

**Tests** `TestAReplacedServerKeepsASocketWhileItHasAStream`, `TestAServerLingersForASocketThatWontLeave` and `TestAProxyThatStillServesASocketEndsWithItsSuccessor`.
