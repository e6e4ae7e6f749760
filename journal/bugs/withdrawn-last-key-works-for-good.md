# A provider's last key was trusted for good after its withdrawal

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** The provider answered `{"keys": []}`, and tokens that were freshly signed with the leaked key went on writing.

**Cause.** A list with no usable key counted as a failed fetch, after which the last keys stay. So did a list of over 32 KiB.

**Fix.** Any list that can be read withdraws the keys that it lacks. Of one that is too long, the known keys that it still has are kept. Only `issuer add` refuses either. An answer with no member `keys` is still a failure.

**Test.** `TestWithdrawingTheLastKeyEndsItsTokensAndTheirWork` and `TestAListThatIsTooLongStillWithdrawsKeys`.
