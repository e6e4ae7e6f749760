"""What the applications in Python share. transfers_test.go says what they do."""

import contextlib
import sys


class AbandonedError(Exception):
    pass


def serve(transaction, nested, read, book, failure):
    for line in sys.stdin:
        number, style = line.split()
        try:
            with transaction():
                if style != "unread":
                    read()
                for account, cents in (1, -int(number)), (2, int(number)):
                    errors = contextlib.suppress(failure) if style in ("nested", "unread", "careless") else contextlib.nullcontext()
                    with errors, nested() if style in ("nested", "unread") else contextlib.nullcontext():
                        book(int(number), account, cents)
                if style == "abandoned":
                    raise AbandonedError
            print("ok", flush=True)
        except AbandonedError:
            print("abandoned", flush=True)
        except failure as error:
            print(repr(error), flush=True)
