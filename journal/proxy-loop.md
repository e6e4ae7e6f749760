# A proxy on the loop

## The problem

On [an application's traffic](app-baseline.md), release 0.3.0's proxies took 57 µs for a request flat out, and 101 at half of that load. The whole cluster may take 56. The goal was 0.4 times the proxy's CPU at both loads.
A request passed three goroutines, and each socket was read once more only to find it empty.

## The design

- **Plain requests stay on the loop.** A small POST to `v2/pipeline` with no special header is read by 100 lines that accept only that form. Anything else, and anything malformed, moves its connection to fasthttp and a goroutine,
  and the next plain request moves it back. So there is still one judge of HTTP, and a fuzz test compares the two readers. Workers have the same server.
- **The first attempt needs no goroutine.** It goes to the writer's shared connection at once. If that brings a 200, the ordinary code for retries runs in the callback, where it has nothing to wait for.
  After a refusal, a break, or 125 to 250 ms, a goroutine runs that same code from there. So retries, throttles and watches exist once.
- **One write for each socket and round.** `base/duplex` queues, and the loop sends at the round's end. An idle connection has no goroutine and no buffer.
- **TLS is `crypto/tls`,** which can be read again after a temporary error. Handshakes run on a goroutine.
