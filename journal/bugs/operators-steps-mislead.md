# Five of an operator's steps mislead, or leave something behind

Status: open
Area: operations
Severity: minor

**Found** by an independent tester (a model), who followed the manual of 0.4.0 as a new operator. [The slips of the text](../manual-slips.md) are mended. These need code, and no fix was tried:

- After a new secret, `token list` shows named tokens that have ended. Each must be revoked before it can be made again.
- With a private authority and no `--ca`, `paddock status --wait` names the cause only after its whole wait.
- A replaced host's folder stays in the plan, with a copy of the secret.
- `node add-stores`, run straight after the stores have started, says that they aren't running.
- The manual in the Debian package has 77 links to files that the package lacks, such as the journal.

**Test** The expected failure [`operators_steps_mislead.py`](../../openbugs/cases/operators_steps_mislead.py) shows the first. The others weren't tried again.
