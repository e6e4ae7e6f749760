import django
from django.db import Error, connection, transaction
from styles import serve
from tenants import use_tenant

django.setup()
use_tenant("acme")
serve(
    transaction.atomic,
    transaction.atomic,
    lambda: connection.cursor().execute("SELECT * FROM accounts WHERE id = %s", [1]).fetchall(),
    lambda *entry: connection.cursor().execute("INSERT INTO entries(transfer, account_id, cents) VALUES (%s, %s, %s)", entry),
    Error,
)
