# `--lend-keys` writes the bucket's secret key to the logs

Status: fixed
Area: access
Severity: leak

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** After `backup restore-cluster --lend-keys`, the worker's log and the audit log have the secret key in plain text. The audit log keeps it for 400 days, and a continuous backup copies it.

**Cause** Both logs keep the start of every administrative call's body. This was the first call with a secret in its body. Only the copy in the cluster record was sealed.

**Fix** For this call the logs get a summary, which lists the fields that it has and so takes no new one by accident.
`TestLentKeysAreWrittenNowhereAndCanBeRenewed` looks for the key in the audit log and in every file of every node.
