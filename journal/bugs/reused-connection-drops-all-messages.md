# A connection that a link takes up again drops all its messages

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it in recorded histories. 0.5.0 has it, and 0.4.0 doesn't. A connection between two standbys broke, and one redial failed. Calls and heartbeats then passed, but one direction's messages were dropped for good.
The status said redundant, and after the writer's crash the tenant still got 503 at 37 s. Between two stores, both stayed "catching up". No commit was lost.

**Cause.** When two nodes dial at once, one changes over to the other's connection, and its own forwards late messages to that successor. [An earlier fix](closed-peer-port-stops-tenants-for-good.md) has a link whose dial fails take up any connection that is still open.
That could be the one which had changed over, and it went on forwarding to its closed successor.

**Fix.** A connection forwards only while it isn't its link's current one. The tester proposed to clear the successor on adoption. That works too, but every later way of becoming current would have to remember it.

**Test.** `TestAConnectionThatIsTakenUpAgainCarriesItsOwnMessages`. The tester's script, with real partitions between workers and between stores, passes too.
