# Django's functions on the server

## The problem

Django defines about 30 SQL functions in Python on each SQLite connection, and its date filters, `Trunc`, durations, `regex` and `StdDev` all call them. SQL runs at the writer, so an independent tester (a model) saw 6 of 17 checks fail.
Django also puts them in indexes, generated columns and checks. So they must give the same result on every worker, and in Django itself once the tenant is exported.

## The options

| For | Option | Outcome |
|---|---|---|
| All | Call back to the client for each row | Not built. It is a round trip a row, and no other client could write to such a table |
| All | A Django backend that writes SQLite's own date functions | Not built. SQLite has no time zones, and the schema would differ from a file's |
| All | **Write them in Go, and compare them with Django** | Chosen. They exist from level 4, since 0.5.0 couldn't keep an index on one |
| Time zones | The host's, or Go's `time/tzdata` | Go prefers the host's files even to its own copy. Two workers could then compute two keys for one row, as `'localtime'` once did |
| Time zones | **A copy of release 2026c in the program, 246 KB** | Chosen. A later one is a change of SQL behaviour, under a level |
| `REGEXP` | Leave it to SQLite's | Silently wrong: its `\w` and `\b` are ASCII, its `.` takes a newline, and it has no `(?i)` |
| `REGEXP` | A switch for each connection | One `CHECK` would mean two things, as `LIKE` in an index did |
| `REGEXP` | **A pattern that begins with flags is Python's** | Chosen. SQLite refuses all of those, and `(?u)` changes nothing in Python. The library adds it, so an export still works in Django |
| Patterns | Go's `regexp`, or a backtracking library | The first can't have Python's `\b` or `$`, or look ahead. Either runs outside the sandbox, where the kill switch can't stop it. Ours follows all ways at once, and asks the meter as it goes |

`md5` and `lpad` could be any program's own, so the library still wants a declaration: `server_functions=django`.

## The comparison

`functions.py` draws arguments, a third of them damaged, and calls each function on a tenant and in Django 6.0. About 70,000 calls, from five seeds, left no case in which both answer and differ.
Of 20,200 calls, 164 failed only on the server, all with damaged arguments, such as a number to `repeat`. Django's faults are kept: it takes `Etc/GMT+10` for ten hours east. But it takes `-0330` for 330 hours, and that is an error here.
`cot` is rounded correctly, and may differ from the C library's in its last digit.

An imported file's `CHECK` has no `(?u)`, and the test found it refusing `Müller` for `\w+`. Nothing shows whose `REGEXP` a file means, so the manual asks for the mark in constraints.

Wrong guesses: that Python cuts a function's text at a NUL, which this one doesn't; and that the library's limit on parameters was the server's. It was Debian's 250,000, and Django sizes `bulk_create` by it.
