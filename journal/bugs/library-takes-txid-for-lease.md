# The SQLite library opened the present for a name with a txid

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) found it by opening each kind of read-only name from Python, with each kind of token. No release had it.

**Symptom** `paddock shell acme@2` reads txid 2. With the admin token, `paddock://HOST/acme@2` read and wrote the present, and gave no error. So did a tenant's token without `--past`. A name with a time couldn't be opened at all.

**Cause** The library put the name into its URL as it was. There, [digits are a lease number](../tags.md#names), and the server can refuse only those that it knows to be meant otherwise. The library's list of a name's letters lacked `:` and `+`.

**Fix** The library never needs a lease number, so it refuses such a name, and gives the spelling `acme@txid-2`. It takes a time.

**Test** `TestANameWithAMomentReadsThePastOrFails` fails without the fix.
