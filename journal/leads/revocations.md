# Leads about revocations

An independent tester (a model) saw both.

- A revocation lists the enrolments from every group of stores, though the first holds them. With a later group down it is stored, and sent to the workers that are up,
  but it takes 10 s and fails with "any that storage failed to list". 0.2.0 gave 204. Listing only the first group would mend it.
- `paddock verify` checks no use of a token whose revocation named a silent worker. It could still check the workers that weren't named.
