# A lent transaction's statement names an earlier txid than a read before it

Status: fixed
Area: transactions
Severity: minor

**Found** by the verifier, in the first trial that had long lent transactions beside forks. No release had loans.

**How it shows** A read gets `Paddock-Txid` 207, and a later statement of a transaction that has the write turn gets 206. The rows were right, since record 207 changed none.

**Cause** A fork leaves a receipt in its source's log, and takes no turn for that. The borrower never heard of it, and named the loan's txid.

**The fix** Such a record recalls the loan first, as a change of settings does. The transaction goes on at the writer. If the borrower is silent, the fork waits up to 320 ms, and the transaction is lost.

**Tests** `TestALentTransactionsTxidKeepsUpWithRecordsThatTakeNoTurn` and `TestLoansOnS3WithAContinuousBackup`.
