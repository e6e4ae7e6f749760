# Text that is pasted while the shell's prompt runs a statement is cut or altered, and runs

Status: fixed
Area: clients
Severity: loss

Found by an independent tester (a model), who was trying to break [the fix of pastes](shell-paste-alters-text.md).

**Promise** The shell runs the statements that it is given, and no others. It refuses a line that is too long, and a paste with a character that it would drop.

**Steps** On a terminal that marks pastes, start a query that takes seconds. While it runs, paste this, whose first line has 6,000 characters:

```sql
DELETE FROM entries WHERE rowid IN (10000,10001,…,10999
);
```

There is no error. The line is cut after 4,095 characters, within a number, so row 106 is deleted, and a third of the named rows stay. Three runs of three.
Likewise a text of 5,000 characters that goes on in the next line was cut to 4,067, and a form feed and U+FFFD were dropped from a value.

**Control** Pasted once the prompt is back, the line is refused, and no row goes.

**Cause** `readRaw` in internal/clients/shell/prompt.go turns off both raw mode and the marks while a statement runs. The kernel then keeps 4,095 characters of a line, which is one short of `maxTypedLine`,
and the text arrives as if typed.

**Of the same kind** Text that came before the first prompt was cut likewise. A paste's mark could be split between two reads, and missed.
The later statements of a trigger's body ran by themselves, if its head had a byte order mark or a no-break space, or an earlier part of it was refused.

**Fix** The terminal stays raw, and marks pastes, from the first prompt to the last. While a statement runs, only Ctrl-C is given its signal back. What was waiting before the first prompt is checked as a paste, and refused if it is long enough to have been cut.
A byte order mark is white space, as to SQLite. After a refused paste, or an error in the middle of one, all is ignored until Ctrl-C.

**Cost** A paste stops at its first error, as a script does. What is typed ahead shows only at the next prompt, and Ctrl-Z and Ctrl-\\ do nothing while a statement runs.

**The first script** waited for the marks to go off, as its sign that a statement ran, so it couldn't accept a fix that leaves them on. With a pause in place of that wait, the line is refused and no row goes.

**Tests** `TestAPasteRunsWholeOrIsRefused`, on a real terminal. In `TestTheEditorRunsOnlyWhatWasTyped`, keys now come one at a time, and it takes a Ctrl-C to go on after a refused paste.

**Checked** by an independent tester (a model), who wrote none of it. The first script did demand the bug's cause. The editor's test is stricter, since the rest of a refused paste must now not run. It also passes with keys that come many at a time.

**Its test hung once.** A prompt of the case before was still ending, and restored the mode of a descriptor that by then was the next case's terminal. That is by reading the stacks. Each case now waits for its prompt.
