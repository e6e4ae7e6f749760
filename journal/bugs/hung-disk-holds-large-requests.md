# Large requests that meet a disk just after it has hung get no answer

Status: open

An independent tester (a model) found it. It breaks this promise: under one fault, every SQL request is answered within 10 s.
It is what [an earlier fix](hung-disk-stays-ready.md) left. [The journal](../full-disks.md#what-is-left) mentions it, but the guarantees make no such exception.

## How it shows

A worker's file system is frozen. For the next 5 to 7 s, each request to it with a body over 64 KiB, or an answer over 256 KiB, waits for as long as the disk does, even if another worker writes the tenant.
The worker still answers everything else, so it doesn't look dead to a client.

With `fsfreeze`, all 12 such requests that were sent 0.1 or 3 s into the freeze had no answer after 30 s. Nor had a write of 1.5 MB to a tenant that this worker wrote. Those sent after 12 s, and all through another worker, were answered in time.
[The case](../../openbugs/cases/hung_disk_holds_large_requests.py) showed it in 2 of 2 runs, and its control answers at once. A device that took no writes, beneath a file system that still cached them, didn't show it.

## Cause

`newSpoolFile` and `spoolFile.Write` (`internal/worker/front/httpapi/spool.go`) use the disk on the request's goroutine, with no deadline. They turn away only once the probe has been late for 5 s.
The large write wasn't traced. `Router.attempt` puts no watch on an attempt at the worker itself.

## A right result

Each is answered or refused within 10 s. Or the guarantees say that it may not be.
