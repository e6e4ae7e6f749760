# Text that is pasted while the shell's prompt runs a statement is cut or altered, and runs

Status: open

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

**A right result** It is run as pasted, or refused.
