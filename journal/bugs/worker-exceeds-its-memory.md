# A worker exceeds its memory under many kinds of heavy work at once

Status: open
Area: overload
Severity: outage

A developer (a model) saw it while [timing the release](../release-figures.md#scenarios). With `--memory=512MB` and nine kinds of heavy work at once, a worker peaked at 572 to 649 MB in three runs.
Release 0.3.0 peaked at 445 to 497 in the same runs, so this is a regression. It isn't traced. Under a hard limit the worker might be killed, which would lose no commit.

No test shows it: nobody has written one, but `paddock bench month-end` shows it.
