# Tenants' shares of a busy CPU are only roughly equal

Status: open

Developers (models) eased the test when the scheduler changed, from within 2% to within 1.6 times. On made-up time, beside three tenants with 16 tasks each, a tenant's one task
takes 25 to 29 s where an equal share would take 20 (875 runs). The scheduler lets reports end in turn, at that cost. No fix has been tried.

The expected failure [`cpu_shares_are_unequal.py`](../../openbugs/cases/cpu_shares_are_unequal.py) shows it.
