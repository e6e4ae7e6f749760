"""Prints what Django's queries and its admin give. With an argument, it first migrates and fills the database."""

import datetime as dt
import hashlib
import os
import sys
from decimal import Decimal

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, models, transaction
from django.db.models import F, functions
from django.test import Client
from django.utils import timezone

django.setup()
if "FILE" in os.environ:
    settings.MIDDLEWARE.remove("tenants.middleware")

from books.models import Account, Invoice  # noqa: E402
from django.contrib.auth.models import User  # noqa: E402

invoices = Invoice.objects.order_by("id")
start = dt.datetime(2026, 3, 28, 22, 30, tzinfo=dt.UTC)  # just before summer time


def invoice(n, **fields):
    sent_at = start + dt.timedelta(hours=n, microseconds=n)
    usual = {"code": f"Müller-{n}", "issued": sent_at.date(), "sent_at": sent_at, "term": dt.timedelta(hours=n), "extra": {"po": n}}
    return Invoice(total=Decimal("10.10") * n, **usual | fields)


def show(name, rows):
    text = repr(list(rows))
    print(name, text if len(text) < 200 else (text[:100], hashlib.md5(text.encode()).hexdigest()))


def show_each(**expressions):
    for name, expression in expressions.items():
        show(name, invoices.annotate(x=expression).values_list("x", flat=True))


if sys.argv[1:]:
    call_command("migrate", verbosity=0)
    User.objects.create_superuser("root", "", "secret")
    Invoice.objects.bulk_create(invoice(n) for n in range(6000))  # more parameters than one statement may have

with transaction.atomic():
    for refused in invoice(1, code="no number"), invoice(1, sent_at=start + dt.timedelta(hours=20)):
        try:
            with transaction.atomic():
                refused.save()
        except IntegrityError as error:
            print(repr(error))

show("types", invoices.values()[:3])
for lookup, value in {
    "issued__month": 4,
    "issued__week_day": 1,
    "sent_at__date": dt.date(2026, 3, 29),
    "sent_at__hour": 2,
    "sent_at__time__lt": dt.time(1),
    "sent_at__quarter": 4,
    "sent_at__gt": F("sent_at") - F("term") + dt.timedelta(days=200),
    "code__regex": r"^M\w+r-(?!1)\d\b",
    "code__iregex": "^MÜLLER-7$",
    "extra__po": 2,
    "month": 10,
}.items():
    show(lookup, invoices.filter(**{lookup: value}).values_list("id", flat=True))
for zone in "Europe/Berlin", "America/St_Johns", dt.timezone(dt.timedelta(minutes=-210)):
    with timezone.override(zone):
        show("months", invoices.annotate(m=functions.TruncMonth("sent_at")).values("m").annotate(s=models.Sum("id")).order_by("m"))
        show_each(week=functions.ExtractWeek("sent_at"), day=functions.TruncDate("sent_at"))
show_each(
    due=F("sent_at") + F("term"),
    age=F("sent_at") - models.Value(start),
    twice=models.ExpressionWrapper(F("term") * 2, models.DurationField()),
    padded=functions.LPad("code", 12, models.Value("é-")),
    reverse=functions.Reverse("code"),
    digest=functions.SHA256("code"),
    sign=functions.Sign(F("id") - 3),
    bits=F("id").bitxor(5),
)
show("spread", invoices.aggregate(models.StdDev("total"), models.Variance("id", sample=True), models.AnyValue("month")).items())
show("shuffled", sorted(Account.objects.order_by("?").values_list("name", flat=True)))

browser = Client(HTTP_HOST=os.environ.get("TENANT", "local") + ".example.com")
assert browser.post("/admin/login/", {"username": "root", "password": "secret"}).status_code == 302
assert browser.post("/admin/books/account/1/change/", {"name": "Bank", "balance": 0}).status_code == 302
show("changed", Account.objects.values_list("name"))
Account.objects.filter(id=1).update(name="Cash")
page = browser.get("/admin/books/invoice/", {"sent_at__year": 2026, "sent_at__month": 4, "q": "ller-1"})
show("admin", [page.status_code, page.text.count("sent_at__day=")])
show("integrity", connection.cursor().execute("PRAGMA integrity_check").fetchall())
