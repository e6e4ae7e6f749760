"""Behind a gateway that adds the request's stamp to the answer's, a JavaScript client with a wrong clock gets 400 for good."""

import subprocess
from pathlib import Path

from rig import Verdict, World


def check(w: World) -> Verdict:
    package, built = Path("../clients/js"), w.path("built")
    subprocess.run([package / "node_modules/.bin/tsc", "-p", package, "--outDir", built], check=True)
    (built / "package.json").write_text('{"type": "module"}')
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    args = [str(built / "src/index.js"), c.workers[0].url, t.token, "none" if w.control else "echo"]
    statuses = subprocess.check_output(["node", Path(__file__).with_suffix(".cjs"), *args], text=True).split()
    rows = t.do("SELECT count(*) FROM t")
    return rows == [(3,)], f"three inserts got {statuses}, and left {rows}"
