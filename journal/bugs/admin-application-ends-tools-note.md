# An application with the admin token ends the protection of a tool's rebuild

Status: fixed
Area: sql
Severity: loss

It was a part of [an open bug](shared-named-token-ends-note.md), whose argument a developer (a model) checked. A tool with a token of its own sent `foreign_keys=OFF` alone. An application with the admin token connected and sent `ON`. The tool's `REPLACE` then cascaded.

**Cause** An operator ended a dead tool's note in the very words with which applications connect.

**The fix** The operator now says `PRAGMA /* for all clients */ foreign_keys=ON`, as the refusal's message does. A comment needs no level, and does the same on 0.4.0.
It costs operators a change of habit: the plain `ON` still succeeds, and leaves a named token's note.

**Test** `TestAnApplicationWithTheAdminTokenEndsNoToolsNote`. In two older tests, the operator now uses the comment.
