# The status says `redundant` while all of a tenant's workers are dead

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- `redundant` means one more failure loses and blocks nothing, failure domains included. Opens, sleeps and moves don't change it.
- If two members are lost, or the head, the tenant gets 503, is named in the status and drops nothing. It resumes when they return.

## How it showed

Five workers on S3 have 1,200 cold tenants and an open one, `zed`. Each GET of S3 takes 100 ms. The writer and both standbys of `zed` are killed. Its SQL gets 503. After about a minute the status says "Redundant: any one more node may fail, but something needs a look", and doesn't name it. 2 of 2 runs. With a fast S3 it says "Not redundant".

## Cause

The search for such tenants runs out of time (internal/worker/front/admin/status.go). It records that as a note, and not as a risk.

## The fix

A search that fails or runs out of time is now a risk. So is a failed search for lost directories, and a failure to list the stores: both errors had been dropped.
A worker that is still starting counts as down for this search.

The cost: while workers of two failure domains are down, a cluster whose heads take over 3 s to read is not redundant, until they are started or removed.

`TestWhatWasNotCheckedIsARisk` and `TestASearchThatFailedIsARisk` show it.
