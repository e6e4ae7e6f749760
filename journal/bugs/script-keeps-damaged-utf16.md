# Scripts and queries read damaged UTF-16 as U+FFFD

Status: fixed
Area: imports
Severity: wrong

An independent reviewer (a model) found it by reading [the fix for CSV](csv-import-keeps-damaged-utf16.md), which mended one of three places that decoded a file. Release 0.5.0 has it.

**Cause.** The decoder replaces what it can't read, so a script or a dump stored U+FFFD in place of half a character.

**Fix.** One reader, `textfile.NewReader`, serves all three, and fails at the damage.

**Test.** `TestTextIsReadExactlyOrRefused`, and `TestAScriptWithHalfACharacterGivesNoStatement`.
