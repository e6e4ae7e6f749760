# Leads in the clients, the proxy and forwarding

From an independent tester (a model).

Seen, but no promise is broken:

- A long reading cursor over HTTP/1.0 gets 400 from a worker, but 504 from the proxy, which invites retries that can't succeed.

Not tried:

- A forwarded answer that has begun, on a slow link that is then cut one way, may pass 10 s. Only pauses on the loopback were tried.
- Transactions through the proxy have no bound on their connections, and might fill a worker's limit.
- A forwarded answer of up to 2 GiB, against the forwarding worker's memory.
- A drain of a dead worker while the coordinators are down seems never to return.
- The rule that https never leads to http, on a real cluster.
