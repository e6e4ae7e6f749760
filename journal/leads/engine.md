# Leads in the SQL engine

From an independent tester (a model), who was trying to break the fixes of lost transactions and shared connections.

By reading, and untried:

- Compiling is now on the leash, and reads statistics from pages. A pause of storage there may count against `sql_time_ms`.
