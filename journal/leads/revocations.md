# Leads about revocations

`paddock verify` checks no use of a token whose revocation named a silent worker. It could still check the workers that weren't named. An independent tester (a model) saw this.
