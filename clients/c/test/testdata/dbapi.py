"""Uses the tenant that TENANT names through Python's sqlite3."""

import faulthandler
import os
import re
import resource
import sqlite3
import threading
import unittest
from collections.abc import Callable


def connect() -> sqlite3.Connection:
    return sqlite3.connect(os.environ["TENANT"])


def fork(work: Callable[[], object]) -> int:
    pid = os.fork()
    if pid == 0:
        status = 1
        try:
            work()
            status = 0
        finally:
            os._exit(status)
    return pid


class Tenant(unittest.TestCase):
    def setUp(self) -> None:
        self.db = connect()
        self.addCleanup(self.db.close)
        self.db.executescript("DROP TABLE IF EXISTS t; CREATE TABLE t(a UNIQUE)")

    def count(self) -> object:
        return connect().execute("SELECT count(*) FROM t").fetchone()[0]

    def wait(self, pid: int) -> None:
        self.assertEqual(os.waitpid(pid, 0)[1], 0)

    def test_transactions(self) -> None:
        with self.db:
            self.assertEqual(self.db.executemany("INSERT INTO t VALUES (:a)", [{"a": 1}, {"a": 2}]).rowcount, 2)
            self.assertEqual(self.count(), 0)
        with self.assertRaises(sqlite3.IntegrityError), self.db:
            self.assertEqual(self.db.execute("INSERT INTO t VALUES (3)").lastrowid, 3)
            self.db.execute("INSERT INTO t VALUES (1)")
        self.assertEqual(self.count(), 2)

    def test_the_rest_of_a_transaction_that_sqlite_has_rolled_back_fails(self) -> None:
        self.db.execute("INSERT INTO t VALUES (1)")
        self.assertRaises(sqlite3.IntegrityError, self.db.execute, "INSERT OR ROLLBACK INTO t VALUES (1)")
        self.assertRaisesRegex(sqlite3.OperationalError, "STREAM_EXPIRED", self.db.execute, "INSERT INTO t VALUES (2)")
        self.assertRaisesRegex(sqlite3.OperationalError, "STREAM_EXPIRED", self.db.commit)
        self.db.rollback()
        self.assertEqual(self.db.execute("SELECT * FROM t").fetchall(), [])

    def test_parent_and_children_write_at_once(self) -> None:
        def write(first: int) -> None:
            for a in range(first, first + 20):
                with self.db:
                    self.assertEqual(self.db.execute("INSERT INTO t VALUES (?) RETURNING a", (a,)).fetchall(), [(a,)])

        children = [fork(lambda: write(100)), fork(lambda: write(200))]
        write(0)
        for child in children:
            self.wait(child)
        self.assertEqual(self.count(), 60)

    def test_a_child_cannot_end_its_parents_transaction(self) -> None:
        def meddle() -> None:
            self.assertRaisesRegex(sqlite3.OperationalError, "parent", self.db.commit)
            self.db.close()

        self.db.execute("INSERT INTO t VALUES (1)")
        self.wait(fork(meddle))
        self.assertEqual(self.count(), 0)
        self.db.commit()
        self.assertEqual(self.count(), 1)

    def test_a_large_result_takes_little_memory(self) -> None:
        before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        rows = self.db.execute("SELECT value, printf('%.1000c', 'x') FROM generate_series(1, 100000)")
        self.assertEqual(next(rows)[0], 1)
        self.db.execute("INSERT INTO t VALUES (1)")

        def read_on() -> None:
            self.assertTrue(all(row == (i, "x" * 1000) for row, i in zip(rows, range(2, 100001), strict=True)))

        child = fork(read_on)
        read_on()
        self.wait(child)
        self.assertLess(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before, 16 << 10)

    def test_a_large_result_fails_before_its_first_row(self) -> None:
        query = "SELECT zeroblob(1000), abs(iif(value < 40000, 0, -1 << 63)) FROM generate_series(1, 50000)"
        self.assertRaisesRegex(sqlite3.OperationalError, "overflow", self.db.execute, query)
        self.assertEqual(self.db.execute("SELECT 1").fetchall(), [(1,)])

    def test_a_result_that_fills_the_disk_gives_no_row(self) -> None:
        def read() -> None:
            resource.setrlimit(resource.RLIMIT_FSIZE, (3_000_000, 3_000_000))
            self.assertRaisesRegex(
                sqlite3.OperationalError, "TMPDIR", self.db.execute, "SELECT zeroblob(1000) FROM generate_series(1, 60000)"
            )
            self.assertEqual(self.db.execute("SELECT 1").fetchall(), [(1,)])

        self.wait(fork(read))

    def test_a_begin_waits_behind_a_transaction_that_outlasts_its_timeout(self) -> None:
        other = sqlite3.connect(os.environ["TENANT"], check_same_thread=False)
        self.addCleanup(other.close)
        self.db.execute("INSERT INTO t VALUES (1)")
        waiter = threading.Thread(target=other.executescript, args=["BEGIN IMMEDIATE; INSERT INTO t VALUES (2); COMMIT"])
        waiter.start()
        for _ in range(30):  # which is longer than the default of 5 s
            waiter.join(0.2)
            self.db.execute("SELECT 1")
        self.db.commit()
        waiter.join()
        self.assertEqual(self.count(), 2)

    def test_a_result_may_pass_the_limit_until_its_transaction_writes(self) -> None:
        self.db.executescript("CREATE TEMP TABLE sizes AS SELECT 1000000 AS size FROM generate_series(1, 40); BEGIN")
        query = "SELECT zeroblob(size + ?) FROM sizes"
        self.assertEqual(sum(len(blob) for (blob,) in self.db.execute(query, [0])), 40_000_000)
        self.assertTrue(self.db.in_transaction)
        self.db.execute("INSERT INTO t VALUES (1)")
        self.assertRaisesRegex(sqlite3.DataError, "result_bytes", self.db.execute, query, [0])
        self.assertRaisesRegex(sqlite3.OperationalError, "STREAM_EXPIRED", self.db.commit)

    def test_a_result_that_cannot_be_kept_is_an_error(self) -> None:
        os.environ["TMPDIR"] = "absent"
        self.addCleanup(os.environ.pop, "TMPDIR")
        self.assertRaisesRegex(sqlite3.OperationalError, "TMPDIR", self.db.execute, "SELECT zeroblob(2000000)")

    def test_no_row_reaches_the_disk_in_the_clear(self) -> None:
        rows = self.db.execute("SELECT 'a secret ' || value FROM generate_series(1, 200000)")
        spooled = b""
        for fd in os.listdir("/proc/self/fd"):
            if re.search(r"/paddock-\w{6} \(deleted\)$", os.path.realpath(f"/proc/self/fd/{fd}")):
                spooled += os.pread(int(fd), 64 << 20, 0)
        self.assertGreater(len(spooled), 1 << 20)
        self.assertNotIn(b"secret", spooled)
        self.assertEqual(rows.fetchall(), [(f"a secret {i}",) for i in range(1, 200001)])

    def test_the_state_can_be_read_while_another_thread_is_in_a_statement(self) -> None:
        db = sqlite3.connect(os.environ["TENANT"], check_same_thread=False)
        inside, seen = threading.Event(), threading.Event()

        def hold(_: str) -> None:
            inside.set()
            seen.wait()

        db.set_trace_callback(hold)
        query = threading.Thread(target=db.execute, args=["SELECT 1"])
        query.start()
        inside.wait()
        self.assertEqual((db.in_transaction, db.total_changes), (False, 0))
        seen.set()
        query.join()

    def test_tracing(self) -> None:
        seen: list[str] = []
        self.db.set_trace_callback(seen.append)
        self.db.execute("SELECT ?, ?", ("it's", b"\0"))
        self.assertEqual(seen, ["SELECT 'it''s', x'00'"])


faulthandler.dump_traceback_later(600, exit=True)  # a deadlock would hold the interpreter's lock
unittest.main()
