# Bun and browsers were sent from https to http behind a local tunnel

Status: fixed
Area: clients
Severity: leak

**Found** by an independent tester (a model), before any release had it. With a tunnel that ends TLS on `localhost`, Bun 1.5 and Chromium 156 got a transaction's URL with `http`. They sent their token to that port in the clear, and the transaction failed.

**Cause** Any loopback name was taken for plain http. Only Node.js shows its scheme: the others send the same bytes over both.

**Fix** Only the server's own address is taken for http, and `Accept-Encoding` shows http only if no browser sent it. The price is that those runtimes must name the URL at a container's published port, as the manual already said.

**Test** `TestATransactionGetsAURLOnlyIfTheClientsIsKnown`.
