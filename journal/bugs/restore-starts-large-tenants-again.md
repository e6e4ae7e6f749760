# Any trouble in a batch makes the copying of a large tenant start again

Status: fixed
Area: backups
Severity: minor

An independent tester (a model) found it while testing [the restore on demand](../restore-on-demand.md).

**Shows** Found by reading. When one name of a batch fails six times, the batch is repeated, and each of its names began with its first file. With a place that fails now and then, a tenant of many gigabytes might never get through.

**Fix** The worker remembers which files it has stored until the batch is through. `TestANameThatIsTriedAgainKeepsTheFilesThatAreStored` shows it.
