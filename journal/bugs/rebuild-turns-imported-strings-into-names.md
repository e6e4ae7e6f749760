# Two drops turn an imported trigger's strings into names

Status: fixed
Area: sql
Severity: refusal

**Found** by an independent tester (a model), before any release had it. A script dropped two things that a trigger with strings in double quotes used, and made both again. Every `INSERT` then failed with `no such column`.

**Cause.** [The fix for lost names](quoted-name-becomes-text-after-two-drops.md) gives backquotes to a definition that is broken already. The first drop had seen that this one had strings, but nothing remembered that.

**Fix.** If a drop hides a definition's strings, it stores a comment behind the definition's name, which exempts it from later drops. The comment goes once the strings show again. Earlier releases ignore it.
`TestTwoDropsTurnNoStringIntoAName` shows it.

**What can't be told apart.** A definition may be imported broken, or be broken by the drop of a table that it doesn't use, such as a foreign key's parent. It then gets no mark, and a second drop may still take a string for a name.
It fails with an error until it is made again, which is the safe side. We rejected guessing from where a word stands, since a wrong guess reads a name as text.
