# Urgent chores starve routine checkpoints

Status: fixed
Area: overload
Severity: minor

**Found** by an independent tester (a model), by reading. While urgent chores kept coming, as when a full memory puts tenants to sleep, routine checkpoints got none of 1,200 turns. The manual promises one in eight.

**Cause** Urgent work fills its gate beyond the present size. The choice by rank, which keeps the least shares, applied only within that size. Beyond it, urgent work always won.

**Fix** The waiter whose turn it is goes in if it is overdue itself.

**Test** `TestUrgentWorkLeavesOverdueWorkItsShare` in `internal/base/pace`.
