"""Knex's driver opens one WebSocket, and no other once a proxy has closed that."""

import signal
import subprocess

from rig import Verdict, World, until
from rig.javascript import CLIENTS

SYMPTOM = r"Client is closed"
APPLICATION = """
import driver from "@libsql/sqlite3";
import { createInterface } from "node:readline";
const db = new driver.Database(process.argv[1]);
const query = (sql) => new Promise((done) => db.get(sql, (e) => done(e?.message ?? "ok")));
for await (const sql of createInterface(process.stdin)) console.log(await query(sql));
process.exit();
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t, proxy = cluster.tenant("acme"), w.proxy(cluster)
    argv = ["node", "--input-type=module", "-e", APPLICATION, f"ws://127.0.0.1:{proxy.http}/db/acme/?authToken={t.token}"]
    with subprocess.Popen(argv, cwd=CLIENTS, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as application:

        def query() -> str:
            assert application.stdin and application.stdout
            print("SELECT 1", file=application.stdin, flush=True)
            return application.stdout.readline().strip()

        assert query() == "ok"
        if not w.control:
            proxy.kill(signal.SIGTERM)
            proxy.start()
            assert until(proxy.is_ready, 30)
        last = [query() for _ in range(3)][-1]
    assert last == "ok" or "Client is closed" in last, last
    return last == "ok", f"its third query afterwards got: {last}"
