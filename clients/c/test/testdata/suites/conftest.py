"""Runs SQLAlchemy's suite for dialects, on the database that DATABASE names, and prints each test's outcome."""

import os
import sqlite3

import pytest

pytest.register_assert_rewrite("sqlalchemy.testing.assertions")

from sqlalchemy.dialects.sqlite import provision  # noqa: E402
from sqlalchemy.testing.plugin.pytestplugin import *  # noqa: E402, F403

provision.post_configure_engine.fns.pop("sqlite")  # it attaches a second database, which a tenant can't


def connect(_, *args, real=sqlite3.connect, **options):
    return real(os.environ["DATABASE"], *args, **options)


sqlite3.dbapi2.connect = connect


def pytest_runtest_logreport(report):
    if report.when == "call" or not report.passed:
        why = report.longrepr.reprcrash.message.splitlines()[0] if report.failed else ""
        print("\noutcome", report.outcome, report.nodeid.partition("::")[2], why, sep="\t")


def pytest_terminal_summary(exitstatus):
    if exitstatus in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED):
        print("\nfinished")
