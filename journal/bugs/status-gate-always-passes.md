# `status --redundant` and `status --wait 0s` succeed whatever the status is

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) suspected it from the code, and a developer (a model) showed it with a test. So `paddock status --redundant && paddock node remove ...` went on when no node could be spared.

**Cause.** Only a wait above 0 made the status decide the exit code.

**Fix.** Either flag does. With neither, the command still only reports. It costs nothing.

**Tests.** `TestAskingWhetherTheClusterIsRedundantFailsIfItIsNot` and `TestWaitingForTheStatusGatesARollingUpgrade`.
