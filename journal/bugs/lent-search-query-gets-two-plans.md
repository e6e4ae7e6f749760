# A search with an `IN` list got two plans, and so lost a lent transaction

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** A transaction at a standby ran a full-text search with a list of three values. Its `COMMIT` got `STREAM_EXPIRED`, with no fault.

**Cause.** A connection's first run of a query on a virtual table used its form, whose list is padded, and later runs used its text. The two got different indexes. Likewise, a text that had been described was then run as written, in place of its form.

**Fix.** A form that turns out not to be shared is passed over on the first run too. A prepared text is used at once only if an earlier run has chosen it over its form. That costs a connection one more compilation of each such search.

By reading, one dependence on the past is left: a connection's note that a form can't be shared also holds for another tenant with virtual tables, in which the same name is an ordinary table. Nobody has shown it.

**Test.** `TestBothRunsChooseAlikeBetweenATextAndItsForm`.
