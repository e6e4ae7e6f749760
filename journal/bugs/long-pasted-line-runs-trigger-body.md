# A pasted CREATE TRIGGER with a long line runs the rest of its body on the tenant

Status: fixed
Area: clients
Severity: loss

**Found by** an independent tester (a model), who was trying to break [the fix of pastes](shell-paste-alters-text.md).

**The promise.** The shell runs the statements that it is given, and no others.

**Steps.** At the prompt of `paddock shell`, on a terminal that marks pastes, paste this. Its second line has over 4,096 characters, as a generated audit trigger's may.

```sql
CREATE TRIGGER posted AFTER INSERT ON entries BEGIN
  INSERT INTO audit VALUES ('xxx…');
  DELETE FROM drafts;
END;
```

The shell says that the line is too long. It then runs `DELETE FROM drafts`, which empties the table, and `END`, which would commit an open transaction.

**Control.** With a line of 100 characters the trigger is made, and the rows stay.

**Cause.** At `errLongLine`, `readStatements` in internal/clients/shell drops the statement so far, but the rest of the paste stays in `console.keys`, and is read as new statements.
`paste` refuses a whole paste for a control character, but not for a long line.

**Fix.** After a line that was cut, the prompt ignores all until Ctrl-C, and says so. Refusing the whole paste would have left terminals that don't mark pastes.

**Test.** `TestTheEditorRunsOnlyWhatWasTyped`.
