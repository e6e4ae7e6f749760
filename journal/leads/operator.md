# Leads in the operator's tools

An independent tester (a model) read these in the code, and had no time to show them.

- After a rebuild from the bucket under new workers' names, the status may say "All is well" while the tenants that were open can't be served.
  `findStranded` counts only workers in the view, and `hasLostTwo` needs a member with a new directory. Heads of 0.1.0 name no directory either.
- A new, empty worker that meets empty stores during the upgrade gives them an identity. The old workers may then refuse the right stores while it runs.
- A restore's schema cookie wraps at 2^32, so for a file whose cookie is the highest it may equal the present one.
- A creation that dies between its tombstone and `deleted.Keep` may hide the name's deleted tenant from the listing for six hours.
