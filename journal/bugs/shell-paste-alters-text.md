# Text that was pasted at the shell's prompt was stored altered

Status: fixed
Area: clients
Severity: loss

**Found** by an independent tester (a model), with U+FFFD, a form feed, and CRLF line ends.

**Cause** Pasted text reached the line editor as keystrokes, and the terminal left raw mode between lines.

**Fix** The prompt asks the terminal to mark pastes, and reads each whole. CRLF becomes one line end. A paste with a character that the editor would drop is refused, with the statement so far. A terminal that doesn't mark pastes can't be told from typing.

**Test** `TestTheEditorRunsOnlyWhatWasTyped`.
