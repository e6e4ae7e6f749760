# A negative number in a CSV's first column made a formula of the next text

Status: fixed
Area: access
Severity: leak

**Found** by an independent tester (a model). 0.6.0 has it too.

**How it showed** The row `(-5, '0+SUM(7*7)')` was written as `-5,0+SUM(7*7)`. Split at semicolons, that is one cell, which begins with a minus.

**Cause** Each field was judged alone, and a negative number may pass.

**Fix** In a line that begins with a minus, every text is in quotes, so that such a formula could have it only as a string. No value changes. We ran no real spreadsheet.

**Test** `TestNoTextContinuesANegativeNumber`.
