"""Calls each function that Django defines, on a tenant and on a local database. It takes the tenant's name and a seed.

The tenant must give Django's result, of the same type, and fail where Django does. With odd arguments it may also fail alone.
"""

import collections
import datetime as dt
import math
import random
import re
import sqlite3
import sys
import warnings
import zoneinfo

from django.conf import settings
from django.db.backends.sqlite3._functions import register

settings.configure()
warnings.simplefilter("ignore")
random.seed(int(sys.argv[2]))
tenant, local = sqlite3.connect(sys.argv[1] + "?server_functions=django"), sqlite3.connect(":memory:")
register(tenant)
register(local)
pick = random.choice
ZONES = sorted(zoneinfo.available_timezones())
ODD = [None, 0, 0.0, 1, -7, 2.5, 2**63 - 1, -(2**63), 1e308, math.inf, "", " ", "x", "12", b"", b"1 2", "a\0b", "2026-01-01", "01:02:03"]


def moment():
    if random.random() < 0.6:  # around the changes of clocks, and of years
        at = dt.datetime(pick([1945, 1996, 2011, 2024, 2026, 2040, 2100]), *pick([(3, 8), (3, 24), (10, 24), (11, 1), (12, 27)]))
        return at + dt.timedelta(minutes=30 * random.randrange(400))
    if random.random() < 0.1:
        return pick(
            [dt.datetime.min + dt.timedelta(hours=random.randrange(40)), dt.datetime.max - dt.timedelta(hours=random.randrange(40))]
        )
    return dt.datetime(1850, 1, 1) + dt.timedelta(microseconds=random.randrange(10**16))


def datetime():
    return str(moment())


def date():
    return str(moment().date())


def either():
    return pick([date, datetime])()


def time():
    return str(moment().time())


def zone():
    usual = ["UTC", "Europe/Berlin", "America/New_York", "Australia/Lord_Howe", "Pacific/Apia", "Europe/Dublin"]
    return pick(usual) if random.random() < 0.7 else pick(ZONES)


def wanted_zone():
    return pick([zone(), zone(), zone(), pick(["UTC", "", "Asia/Tokyo"]) + pick(["+03:00", "-3:30", "+05", "-11:45"])])


def unit():
    return pick(
        ["year", "iso_year", "quarter", "month", "week", "day", "week_day", "iso_week_day", "hour", "minute", "second", "microsecond"]
    )


def count():
    return random.randrange(-5, 12)


def integer():
    return pick([count(), random.randrange(-(10**12), 10**12), 86400 * 10**6 * count(), random.randrange(-(2**63), 2**63)])


def number():
    return pick([integer(), count() / 4, random.uniform(-1000, 1000), random.uniform(-1, 1) * 10.0 ** random.randrange(-300, 300)])


def text():
    return "".join(random.choices("aabbAB  1٣²_-.\n\x1céÉßſKİıi𝄞]", k=random.randrange(7)))


def pattern(depth=0):
    atoms = [
        *"abAB1éÉsSkKiI .^$-]{",
        *[
            r"\d",
            r"\D",
            r"\w",
            r"\W",
            r"\s",
            r"\S",
            r"\b",
            r"\B",
            r"\A",
            r"\Z",
            r"\n",
            r"\.",
            r"\x41",
            r"\u00e9",
            r"\141",
            r"[a-c]",
            r"[^aé]",
            r"[]\d-]",
            r"[^\W_]",
            r"[À-ž]",
            r"[\b]",
        ],
    ]
    parts = []
    for _ in range(random.randrange(4)):
        group = depth < 2 and random.random() < 0.3
        parts.append(pick(["(", "(?:", "(?=", "(?!"]) + pattern(depth + 1) + ")" if group else pick(atoms))
        parts.append(pick([""] * 12 + ["*", "+", "?", "*?", "{2}", "{1,}", "{,2}", "{1,2}?", "{}", "|"]))
    return (pick(["", "", "(?i)", "(?m)", "(?si)"]) if depth == 0 else "") + "".join(parts)


def damaged(value):
    if not isinstance(value, str) or random.random() < 0.3:
        return pick(ODD)
    at = random.randrange(len(value) + 1)
    return (
        value[:at]
        + pick(
            [
                "",
                *["0", "9", "-", "+", ":", ".", "T", "Z", "_", "٣", "+01:00", "-05", "99999999999", "(", ")", "[", "\\", "*", "?", "{"],
                " ",
                "\t",
            ]
        )
        + value[at + random.randrange(3) :]
    )


def none():
    return None


CALLS = [
    ("django_date_extract(?, ?)", unit, either),
    ("django_time_extract(?, ?)", unit, time),
    *[
        (f"django_{name}(?, ?, ?, ?)", unit, *rest)
        for name in ("datetime_extract", "date_trunc", "datetime_trunc", "time_trunc")
        for rest in ((datetime, wanted_zone, zone), (lambda: pick([either, time])(), none, none))
    ],
    *[(f"django_datetime_cast_{to}(?, ?, ?)", either, *rest) for to in ("date", "time") for rest in ((wanted_zone, zone), (none, none))],
    ("django_time_diff(?, ?)", time, time),
    ("django_timestamp_diff(?, ?)", either, either),
    ("django_format_dtdelta(?, ?, ?)", lambda: pick(["+", " - "]), *[lambda: pick([either, integer])()] * 2),
    ("django_format_dtdelta(?, ?, ?)", lambda: pick("*/"), number, number),
    *[("?2 REGEXP ?1", pattern, lambda: pick([text, text, text, text, number])())] * 8,
    ("?2 REGEXP ?1", lambda: "^" + re.escape(str(SHARED[0])) + "$", lambda: SHARED[0]),
    ("bitxor(?, ?)", integer, integer),
    ("sign(?)", number),
    ("cot(?)", number),
    ("lpad(?, ?, ?)", text, count, text),
    ("rpad(?, ?, ?)", text, count, text),
    ("repeat(?, ?)", text, count),
    *[(f"{name}(?)", text) for name in ("reverse", "md5", "sha1", "sha224", "sha256", "sha384", "sha512")],
    *[
        (f"{name}(column1) FROM (VALUES (?), (?), (?)) WHERE {where}", *[kind] * 3)
        for name in ("stddev_pop", "stddev_samp", "var_pop", "var_samp", "any_value")
        for kind, where in ((count, "1"), (number, "1"), (number, "column1 = 'never'"))
    ],
]
SHARED = [0]

defined = {
    name for (name,) in local.execute("SELECT name FROM pragma_function_list EXCEPT SELECT name FROM pragma_function_list WHERE builtin")
}
defined -= {name for (name,) in sqlite3.connect(":memory:").execute("SELECT name FROM pragma_function_list")}
unchecked = {name for name in defined if not any(name in sql.lower() for sql, *_ in CALLS)}
assert unchecked == {"rand"}, unchecked
draws = [x for (x,) in tenant.execute("SELECT rand() FROM generate_series(1, 1000)")]
assert len(set(draws)) == 1000 and 0 <= min(draws) < 0.1 and 0.9 < max(draws) < 1


def outcome(db, sql, args):
    try:
        return db.execute("SELECT " + sql, args).fetchone()[0]
    except (sqlite3.OperationalError, sqlite3.DataError, MemoryError) as error:
        return error


def agrees(sql, args, odd, got, want):
    if isinstance(got, Exception):
        return isinstance(want, Exception) or odd
    if isinstance(want, Exception):  # the server takes any value for sign and for a pattern, and the manual has the aggregates' NULLs
        if isinstance(want, sqlite3.DataError) and got is None:  # of a malformed date, Python reports an overflow first
            return odd
        return odd and (sql.startswith("sign") or ("column1" in sql and None in args) or ("REGEXP" in sql and not isinstance(args[0], str)))
    if sql.startswith("cot") and got is not None:  # the C library's tangent may be off in its last digit
        return math.isclose(got, want, rel_tol=1e-15)
    return repr(got) == repr(want)


seen, wrong = collections.Counter(), []
for sql, *kinds in CALLS:
    for i in range(40 if "never" in sql else 240):
        SHARED[0] = number()
        args = [kind() for kind in kinds]
        if odd := i % 3 == 0:
            at = random.randrange(len(args))
            args[at] = damaged(args[at])
        got, want = outcome(tenant, sql, args), outcome(local, sql, args)
        seen["tenant " + type(got).__name__, "Django " + ("fails" if isinstance(want, Exception) else "answers")] += 1
        if not agrees(sql, args, odd, got, want):
            wrong.append(f"{sql} of {args!r} gives {got!r}, and in Django {want!r}")
print(*sorted(seen.items()), *wrong[:: len(wrong) // 40 + 1], sep="\n")
sys.exit(f"{len(wrong)} calls differ" if wrong else 0)
