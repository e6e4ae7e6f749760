# The files of a large transaction that failed stay until the tenant is written again

Status: fixed
Area: storage
Severity: minor

An independent tester (a model) suspected it from the code, and a developer (a model) showed it with a test. It breaks the promise that content leaves storage after the retention.

## Cause

Such files go when the history around them expires. A tenant that commits nothing more makes no checkpoint, so they are never inside its history, and if it has none it gets no sweep time.

## The fix

After an upload for a change that wasn't logged, the tenant makes a checkpoint though nothing is new. The files then expire with the one before it. It costs one small file.

If the writer dies during the upload, its successor knows nothing of it. The files then stay until the tenant's next commit has left the retention, or until its earlier history has and it is cold.

`TestTheFilesOfAChangeThatWasNeverLoggedExpire` shows it.
