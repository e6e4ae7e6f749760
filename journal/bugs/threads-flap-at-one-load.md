# At one load, a process goes back and forth between one thread and two

Status: fixed
Area: overload
Severity: minor

A developer (a model) found it by running `TestThreadsSettleOnEnoughForAnySteadyLoad` with many seeds: about one case in 20,000 failed. It was not seen on real processes, and costs only a change of `GOMAXPROCS` each second.

**Cause** The same work costs more on two threads, so the governor divides the load by 1.25 to judge whether one would do. Just after the change to two, its average was still that of one thread.
With a load a thousandth above what one thread may have, it took over a second to catch up, and by then the second thread had been given up.

**Fix** The step up multiplies the average, as the step down divides it. After a burst, a second thread stays about 50 ms longer. `TestALoadJustTooMuchForOneThreadKeepsTwo` shows it, and 300,000 random cases passed.
