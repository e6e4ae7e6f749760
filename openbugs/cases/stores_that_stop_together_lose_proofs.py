"""Two stores that stopped cleanly at the same moment as the third may not serve without it."""

import signal

from rig import Verdict, World
from rig.web import retry


def check(w: World) -> Verdict:
    c = w.cluster()
    for tries in range(1, 13):
        for store in c.stores:
            store.process.send_signal(signal.SIGTERM)
            if w.control:
                store.process.wait()
        for store in c.stores:
            store.process.wait()
        lacks_ticket = [store for store in c.stores if "no ticket" in store.folder.with_suffix(".log").read_text()]
        if lacks_ticket:
            away = next(store for store in c.stores if store is not lacks_ticket[0])
            for store in c.stores:
                if store is not away:
                    store.start()
            reply = retry(lambda: c.call("PUT", "/v1/tenants/acme"), (503, 504), 5)
            return reply.ok, f"after {tries} stops, a creation without {away.name} got {reply}"
        for store in c.stores:
            store.start()
        c.await_well()
    return True, "every store kept a proof"
