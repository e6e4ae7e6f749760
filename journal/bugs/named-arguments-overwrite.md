# One named argument overwrote another

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** With the arguments `:a` and then `a`, the parameter `:a` got the second's value, with no error.

**Cause.** Arguments were bound in order, and a bare name went to every parameter of that name.

**Fix.** An exact name comes first. An argument whose value no parameter would get is refused with `ARGS_INVALID`. The same value may still be given twice.

**Test.** `TestArguments`.
