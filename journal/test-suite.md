# The suite on two cores

## The problem

The tests must take under 15 minutes on two cores, and no package may pass Go's limit of 10. Package `e2e` ran one test at a time, and took
420 s on a large machine. The benchmarks' tests took 200 s, and the fault tests add up to about 800 s, of which two cores run two at a time.
All figures here are single runs, on a machine that others were using.

| Tried | Outcome on two cores |
|---|---|
| Three `e2e` tests at a time, beside the fault tests | Stopped after six minutes. The cores were saturated: a fault test of 21 s took 71, another had three requests over 10 s, and a stock client's suite ran into its own timeout |
| A lock, so that the two packages take turns | Built, and removed before it was timed. The wait counts against the package's limit, and idles one of `go test`'s two lanes |
| The fault tests last, as package `trials`; the stock clients' suites one at a time; five long tests behind a tag | 12 minutes and 1,070 s of CPU: 338 s for `e2e`, 317 for `trials` |
| Two more behind the tag | Kept. They had taken 72 s and 24 s. The next run met a far busier machine, and took 13.4 minutes and 1,140 s of CPU |
| Linking the program without debugging tables | Kept: 5 s in place of 11, for each of three packages |

With an empty build cache, compiling and linking everything takes 590 s of CPU, which is why 12 minutes wasn't enough.

## Wrong guesses

- That the tests mostly wait, so that running more at once would be enough. A cluster under the verifier's traffic takes about a core,
  and its profile is flat. Only the order of packages, and running fewer, helped the fault tests.
- That the comparison's steps could be shorter. The generator counts in whole seconds.
