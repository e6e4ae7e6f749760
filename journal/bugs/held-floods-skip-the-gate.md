# A flood for tenants that seemed asleep or were opening went around the gate

Status: fixed
Area: overload
Severity: outage

CI found it, soon after [all work got its ranks](../order.md). No release had it.

**How it showed.** `TestOverloadKeepsTheBooksAndTheWriters` sends ten times the peak over links of 1 Mbit/s, and kills a worker. Its longest wait was 10,004 ms, which looked like noise. It wasn't: before the ranks it was about 7 s, with twice the goodput. Bisecting led to 94a87d39.

**Cause.** A request counts as held if its tenant is opening, or has had no answer lately, as at the start of any flood. Held requests took a second, wider gate at the receiving worker, and none at the writer. So several seconds' worth of commits got onto the links at once.

| Build | Runs | Longest wait, s | Goodput, % of the peak |
|---|---|---|---|
| Before the ranks | 5 | 6.7 to 7.1 | 20 to 31 |
| With the bug | 5 | 7.1 to 10.3 | 12 to 14 |
| A tenant that is open on this worker never counts as asleep | 15 | 6.4 to 9.9 | 8 to 16 |
| That, and a tenant's held requests beyond 16 take the usual gate | 5 | 6.4 to 11.9 | 2 to 18 |
| That, and nothing counts as held while links lag | 10 | 5.9 to 12.8 | 7 to 34 |
| Nothing ever counts as held, which would let a storm of wakes fill the gate | 5 | 5.5 to 6.6 | 27 to 35 |
| **The fix** | 10 | 6.0 to 7.6 | 15 to 33 |

The runs shared a busy machine. Our first guess, in the third row, was wrong, since the dead worker's tenants are open nowhere.

**Fix.** Only a tenant's first held requests stay apart: one if it merely seems asleep, and 16 if it is known to be opening. The rest take the usual gate. `TestAFloodForATenantThatIsOpeningStaysAtTheGate` shows it.

**Cost.** If a sleeping tenant's first page sends several reads at once, all but one take open tenants' places until they age out. We didn't measure that.
