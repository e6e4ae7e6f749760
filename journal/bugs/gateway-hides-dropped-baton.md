# Behind a gateway, a dropped baton still committed half a transaction

Status: fixed
Area: transactions
Severity: loss

**Found** by the developer (a model) who fixed [the first bug](dropped-baton-commits-half.md), and who left it as a limit. Behind any gateway, published port or service, a transaction got no URL until
`--public-url` was set, and the server only logged a warning. And the clients of a gateway that ended TLS and passed on `Connection: keep-alive` were sent to the worker's own address, over http.

**Fix** The server knows the one client that drops batons by its framing. It works that client's URL out from the request, or else refuses its `BEGIN`.
[The decision](../transaction-urls.md#knowing-the-clients-url) has the options, and what no server can see. `e2e/gateway_test.go` shows it with the real clients, behind nginx in twelve set-ups, a forwarded port and a TLS tunnel.
