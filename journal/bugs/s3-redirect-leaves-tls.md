# A redirect from S3 can send a file and its credentials in plain text

Status: fixed
Area: access
Severity: leak

An independent tester (a model) suspected it by reading. Nobody has shown it on a real server.

**Cause** `keepMethod` compared only the hosts. So a gateway that redirected from `https` to `http` on its own name got the file and the temporary credentials' token without TLS.

**The fix** Such a redirect isn't followed, and the call fails.

**Test** `TestNoRedirectLeavesTLS`.
