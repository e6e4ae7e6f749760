# Leads in the clients, the proxy and forwarding

From an independent tester (a model).

Seen, but no promise is broken:

- For about 7 s after a worker's crash, the list of nodes says `down`, and yet a drain is stored, and gets 504 "went down during its drain". The manual says 409 if it is down.
- A long reading cursor over HTTP/1.0 gets 400 from a worker, but 504 from the proxy, which invites retries that can't succeed.

Not tried:

- `retryingFetch` over a `fetch` whose answers have no `body` should give an empty 200.
- A forwarded answer that has begun, on a slow link that is then cut one way, may pass 10 s. Only pauses on the loopback were tried.
- Transactions through the proxy have no bound on their connections, and might fill a worker's limit.
- A forwarded answer of up to 2 GiB, against the forwarding worker's memory.
- A drain of a dead worker while the coordinators are down seems never to return.
- The rule that https never leads to http, on a real cluster.
