"""Makes a transfer for each line, as books_test.go describes. Each is a request, which picks its tenant by its host."""

import sys

import django
from django.db import DatabaseError
from django.test import Client

django.setup()
try:
    Client().post("/transfer/1", HTTP_HOST="other.example.com")
    raise AssertionError("the request has run on a tenant that its token doesn't open")
except DatabaseError as error:
    assert "UNAUTHORIZED" in str(error) or "FORBIDDEN" in str(error), error

for line in sys.stdin:
    try:
        print(Client().post(f"/transfer/{int(line)}", HTTP_HOST="acme.example.com").text, flush=True)
    except DatabaseError as error:
        print(error, flush=True)
