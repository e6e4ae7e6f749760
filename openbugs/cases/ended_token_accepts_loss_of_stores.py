"""A worker was off while the admin token was replaced. With the other workers down, it lets the old token give up two stores."""

import signal

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    away, ended = cluster.workers[2], cluster.token
    if not w.control:
        away.kill(signal.SIGTERM)
    cluster.must("POST", "/v1/tokens/admin")
    cluster.kill(*cluster.workers[:2])
    cluster.lose_two_stores()
    if not w.control:
        away.start()
    reply = cluster.accept_lost_stores(ended, via=2)
    return reply.status == 401, f"the loss was {'not ' * (reply.status == 401)}accepted, and the old token got {reply}"
