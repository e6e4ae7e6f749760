# `retryingFetch` over cross-fetch applied each write, and reported `OUTCOME_UNKNOWN`

Status: open

**Found by** an independent tester (a model).

**How it showed.** Make `retryingFetch({ fetch: crossFetch })` on Node 20, and post an INSERT to a healthy cluster. It is resent until `giveUpAfterMs`, and ends
in a 504 with `response.body?.getReader is not a function`. The row is there, once. With 0.2.0's package it gets 200.

**Cause.** [The timeout that each part restarts](js-send-timeout.md) reads the answer as a web stream, where `arrayBuffer()` was used before. node-fetch's body is
one of Node's streams. By reading, an answer with no `body`, as a browser's polyfill gives, becomes an empty 200.
