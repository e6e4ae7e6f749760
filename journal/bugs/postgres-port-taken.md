# The benchmarks' PostgreSQL sometimes found its port taken

Status: fixed
Area: tests
Severity: minor

**Found** by `TestBenchmarksRunOnPostgreSQL`, in one of 12 copies that ran at once: the primary could not bind port 40329.

**Cause.** The benchmark asked the kernel for a free port, closed it, and started the server seconds later, after `initdb`. Such a port is in the range that outgoing connections get theirs from, so any
connection on the machine could take it meanwhile. Paddock's own local clusters already avoid that range, and hold their blocks of ports.

**Fix.** PostgreSQL and the relay between zones now take their ports from those blocks too, through `devcluster.Reserve`. `TestReservedPortsGoToNobodyElse` checks that such ports are outside the kernel's range, and that none is given out twice.
