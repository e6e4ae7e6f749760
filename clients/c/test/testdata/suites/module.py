"""Runs CPython's tests of its module sqlite3, from the folder that is named, and prints each one's outcome.

With WORKER and HOST, each database that a test opens is a new tenant.
"""

import importlib
import itertools
import os
import sqlite3
import sys
import types
import unittest
import urllib.request
import warnings

import test.support.os_helper

warnings.simplefilter("ignore")
vars(test.support).update(TESTFN=test.support.os_helper.TESTFN, unlink=test.support.os_helper.unlink)  # where 3.9 had them
numbers, files, connect = itertools.count(), {}, sqlite3.connect


def new_tenant():
    name = f"t{next(numbers)}"
    headers = {"Authorization": "Bearer " + os.environ["PADDOCK_TOKEN"]}
    urllib.request.urlopen(urllib.request.Request(f"{os.environ['WORKER']}/v1/tenants/{name}", method="PUT", headers=headers)).close()
    return f"paddock://{os.environ['HOST']}/{name}"


def connect_to_tenant(name, *args, **options):
    if name == ":memory:":
        name = new_tenant()
    elif name == "sqlite_testdb":  # which the tests of transactions open twice
        files[name] = files.get(name) or new_tenant()
        name = files[name]
    return connect(name, *args, **options)


class Outcomes(unittest.TestResult):
    def startTest(self, test):
        files.clear()
        self.before = len(self.errors), len(self.failures), len(self.skipped)

    def stopTest(self, test):
        problems = self.errors[self.before[0] :] + self.failures[self.before[1] :]
        outcome = "failed" if problems else "skipped" if self.skipped[self.before[2] :] else "passed"
        print("outcome", outcome, test.id().removeprefix("cpython."), problems[0][1].strip().splitlines()[-1] if problems else "", sep="\t")


if "WORKER" in os.environ:
    sqlite3.connect = connect_to_tenant
sys.modules["cpython"] = types.ModuleType("cpython")
sys.modules["cpython"].__path__ = [sys.argv[1]]
for file in sorted(os.listdir(sys.argv[1])):
    if file.endswith(".py") and not file.startswith("_"):
        importlib.import_module("cpython." + file.removesuffix(".py")).suite().run(Outcomes())
print("finished")
