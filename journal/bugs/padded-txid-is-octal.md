# `--at-txid 0100` restores txid 64

Status: open

An independent tester (a model) found it. It breaks this promise: a fork, an export or a restore holds exactly the commit that is named, and a misspelt point is refused.

## How it showed

1. Create a tenant, and commit 110 times, each time storing the txid.
2. Run `paddock tenant restore acme --at-txid 0100`, as a script would that pads numbers.

`paddock tenant restore acme --at-txid 0100` exits 0, and the tenant has the content of txid 64. The same text over HTTP (`export?at_txid=0100`) gives txid 100. The control writes `100`.

## Cause

`addPointFlags` (cmd/paddock/tenant_data.go) uses pflag's `Uint64`, which parses with base 0, so a leading zero means octal. It serves `fork`, `export`, `undelete`, `backup export` and `backup restore` too. Other whole-number flags are alike: `backup prune --keep-days 030` keeps 24 days. Sizes have a like trap: `tenant limits --database 1,5GB` sets 15 GB, and `--database 0.5` the default.

## A right result

Numbers are decimal, or a leading zero is refused. No test shows it yet.
