"""A short SELECT of text with control characters takes a worker past --memory."""

from rig import Verdict, World, each


def check(w: World) -> Verdict:
    c = w.cluster("--memory", "512MB", "--workers-on-host", "1")
    # 12 MB of text either way. JSON takes six bytes for a control character.
    sql = "SELECT hex(zeroblob(6000000))" if w.control else "SELECT CAST(zeroblob(12000000) AS TEXT)"
    each(lambda t: [t.sql(sql) for _ in range(3)], [c.tenant(f"t{i}") for i in range(6)])
    peak = c.workers[0].peak_mb
    return peak <= 512, f"with --memory 512MB, the writer of six such tenants peaked at {peak} MB"
