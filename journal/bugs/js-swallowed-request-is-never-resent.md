# `retryingFetch` never resent a swallowed request of over 15 kB

Status: open

**Found by** an independent tester (a model).

**How it showed.** A load balancer swallows one POST of 20 kB, and passes its health checks. With `sendTimeoutMs: 1000` and `giveUpAfterMs: 10000`, the request
is sent once, and gets 504 after 22 s. With 0.2.0's package it is resent, and gets 200 after 1 s. With no options it is sent once, and gets 504 after 65 s. A small
request is resent.

**Cause.** [The allowance for uploads](js-send-timeout.md), a second for each kB, has no option, and counts against `giveUpAfterMs`. So no time for retries is
left when the first send ends. By reading, 600 kB waits for over 10 minutes, whatever the options.
