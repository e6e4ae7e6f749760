"""An amount with a decimal comma is compared under COLLATE decimal."""

from rig import Verdict, World

SYMPTOM = r"is \[\('1,5',\)\]"


def check(w: World) -> Verdict:
    small = "1.5" if w.control else "1,5"
    t = w.cluster().tenant("acme", "CREATE TABLE prices(net TEXT COLLATE decimal)")
    reply = t.insist(f"INSERT INTO prices VALUES ('{small}'), ('9')", "SELECT max(net) FROM prices")
    if reply.error:
        return True, reply.error
    rows = t.do("SELECT max(net) FROM prices")
    return rows == [("9",)], f"the greater of {small} and 9 is {rows}"
