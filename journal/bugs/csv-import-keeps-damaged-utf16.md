# The shell imported damaged UTF-16 as U+FFFD

Status: fixed
Area: imports
Severity: wrong

An independent tester (a model) found it by importing a file that was cut short. No release had it.

**Symptom** `.import` of a UTF-16 file that ended in the middle of a character stored U+FFFD in its place, and reported success. Damaged UTF-8 was refused.

**Cause** The decoder replaces what it can't read, and the check for valid UTF-8 came after it.

**Fix** A field of a UTF-16 file that has U+FFFD is refused, and nothing is imported. A file that really has that character can be saved as UTF-8.

**Test** `TestTheShellImportsAllOfACSVFileOrNothing` fails without the fix.
