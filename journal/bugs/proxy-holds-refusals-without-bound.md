# Malformed requests with no token took the proxy past its memory

Status: fixed
Area: access
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** 55 pipelines, each with a made-up baton and 200,000 requests, took the proxy from 73 MiB to over 1,500 MiB while their answers went unread.

**Cause.** A refusal inside a transaction is an answer with an error for each request. It needs no token, had no bound, and was in no budget.

**Fix.** Past 64 KiB, such an answer is replaced by the one for a body that couldn't be read: an error for each of up to 1,024 requests, the later ones with only their code, and a baton that keeps the transaction lost.
That bounds it in workers and proxies alike, with no budget that could run out. A worker no longer charges it to the tenant that the URL names.

Spooling it was the other choice. But with the spool full there would have been only a bare status to give, after which one stock client commits its transaction's later statements one by one.

**Test.** `TestAnAnswerThatNeedsNoTokenStaysSmall`.
