# Five of an operator's steps mislead, or leave something behind

Status: fixed
Area: operations
Severity: minor

**Found** by an independent tester (a model), who followed the manual of 0.4.0 as a new operator. [The slips of the text](../manual-slips.md) were mended first. These needed code.

| How it showed | Cause and fix | Test |
|---|---|---|
| After a new secret, `token list` showed named tokens that had ended, and each had to be revoked before it could be made again | The record didn't say which secret a token was made with. It now has a mark that is derived from that | `TestANewSecretTakesNamedTokensOffTheListAndFreesTheirNames` |
| With a private authority and no `--ca`, `status --wait` named the cause only after its whole wait | Only a server's refusal ended the wait. An unknown authority does too | `TestAWaitEndsAtOnceIfTheAuthorityIsUnknown` |
| A replaced host's folder stayed in the plan, with the secret | A plan only wrote. It now deletes the files that it wrote for hosts that have left | `TestAReplacedHostsFolderLeavesThePlan` |
| `node add-stores`, run straight after the stores had started, said that they weren't running | The worker hadn't heard of them yet. It now waits up to 5 s | `TestStoresCanBeAddedAsSoonAsTheyAreStarted` |
| The packaged manual had 77 links to files that the package lacks | It was copied as it is. `packaging/copy-manual` makes plain text of those | `TestThePackagedManualLinksOnlyToWhatItHas` |

A token that 0.4.0 made has no mark, and nothing tells which secret it belongs to. It stays listed until it is revoked, which errs on the safe side: a token that works is never hidden.
The mark needs no level, since an older node that drops it only brings back that behaviour.

Our first fix of the plan also deleted an operator's own copy of a folder, such as `hosts/HOST.bak`, as a second tester (a model) found. A folder must now be named for the host in it.
