"""A consumer that steadily handles ten events a second is cut off as stalled, in the middle of its snapshot."""

from rig import Verdict, World, javascript

SYMPTOM = r"ended after [1-9]\d{2,} events"
APP = """
const [url, token, pauseMs] = process.argv.slice(1);
const slowUntil = Date.now() + 150_000;
const response = await fetch(url, { headers: { authorization: `Bearer ${token}` } });
if (!response.ok) throw new Error(await response.text());
let events = 0;
try {
  for await (const chunk of response.body) {
    for (const _ of chunk.filter((byte) => byte === 10)) {
      events++;
      if (Number(pauseMs) && Date.now() < slowUntil) await new Promise((resolve) => setTimeout(resolve, Number(pauseMs)));
    }
  }
} catch (error) {
  if (error.message !== "terminated") throw error;
}
console.log(String(events));
"""

ROWS = 200_000


def check(w: World) -> Verdict:
    cluster = w.cluster()
    fill = f"WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c LIMIT {ROWS}) INSERT INTO t SELECT hex(randomblob(20)) FROM c"
    cluster.tenant("acme", "CREATE TABLE t(v)", fill)
    events = int(javascript.run(APP, cluster.workers[0].url + "/db/acme/changes", cluster.token, "0" if w.control else "100"))
    return events > ROWS, f"with no fault, a snapshot of {ROWS} rows ended after {events} events"
