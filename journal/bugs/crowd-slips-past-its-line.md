# A failed worker's requests could slip past their line

Status: fixed
Area: overload
Severity: minor

`TestAFailedWorkersRequestsGoToItsStandbyAFewAtATime` failed once in CI: 204 of its 1,000 requests went on in the same instant.

The first of a crowd goes on at once, and starts the goroutine that spaces the rest. That looked at the line with no pause, and ended if nobody had joined yet. The next request then counted as a first too.
It now waits one gap before it looks. `TestACrowdThatComesOneByOneIsSpacedToo` shows it. We found this cause by reading, and didn't repeat the failure of the first test.
