"""Makes a transfer for each line, as books_test.go describes. tenants.py comes from the manual."""

import sys

from models import Account, Entry
from sqlalchemy import select
from sqlalchemy.exc import OperationalError
from sqlalchemy.orm import Session
from tenants import engine_for

with Session(engine_for("acme")) as session:
    assert session.scalar(select((Account.id + 6.5) // 2).order_by(Account.id)) == 3  # the server's floor()

for line in sys.stdin:
    transfer = int(line)
    try:
        with Session(engine_for("acme")) as session, session.begin():
            for account_id, cents in (1, -transfer), (2, transfer):
                session.get_one(Account, account_id).balance += cents
                session.add(Entry(transfer=transfer, account_id=account_id, cents=cents))
        print("ok", flush=True)
    except OperationalError as error:
        print(error.orig, flush=True)
