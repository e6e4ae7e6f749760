# A worker and a proxy on all their cores

## The problem

One thread served all of a process's sockets, and others took only the jobs that had waited 0.4 ms. So a process that needed over a core queued while cores idled.
[Under load, over half of a read was spent waiting for our own processes](where-the-time-goes.md).

## The choice

Any number of runners share one queue and one epoll set, and their number follows the load. [The architecture](../docs/internals/architecture.md#the-loop) has the rules.
