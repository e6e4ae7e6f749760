# A template was refused with advice to use an option that it lacked

Status: fixed
Area: imports
Severity: refusal

**Found** by an independent tester (a model). A file with a default that needs a missing function had been a template in 0.3.0. Now the message named `--allow-missing`, which `template create` didn't have. Nor could a template from a dump get 15 digits.

**Cause** Templates share the import's checks, but had none of its options.

**Fix** The command, the API and the Go client take both.

**Test** `TestDumps`, in `e2e`.
