# A worker that restarted with its stores was slow to reach them

Status: fixed
Area: cluster
Severity: outage

**Found by** two end-to-end tests, which each failed once with 503 because a worker "hasn't reached storage since it started". An independent tester (a model) traced it, and made it repeat.

**How it showed.** All workers and stores were killed, and the stores came back 0.4 s apart. Requests got 503 for about 4 s after a quorum served.

**Cause.** A store forwarded a call to its peers only once. A peer that hasn't taken its seat sends no reply, and `meet` ends such calls only for a peer whose earlier start it has heard.
The worker had already tried the other stores, so its read waited out its 5 s. A connection that resets while the third store is down did the same.

**Fix.** A call that lacks its quorum is forwarded again to the peers that haven't replied, after 0.5 s and then at doubling intervals. The protocol already allows a message to be repeated or late.
The exception is a publish of the map of slots, which M4 binds to the starts that it was sent to. An overloaded group gets at most four more forwards for each call.

We considered only ending the calls when a peer is first heard. That mends the restart and not the reset.

**Test.** `TestACallWhoseForwardWasLostIsForwardedAgain`. The scenario of `TestASlowReadIsWrongWithV3SwitchedOff` needs a read that stays slow, which the second forward now finished.
Its network therefore loses that forward too. Its assertions are unchanged.
