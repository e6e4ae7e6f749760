# Some of a worker's memory is outside its budget

Status: open

Developers (models) saw a worker with `--memory 512MB` killed in a cgroup of that size, under `paddock bench overload --via any --cores 4 --tenants 2000 --times 3 --duration 15s`.
Small requests' connections are now counted, but not refused. One later run, with no cgroup, peaked at 453 MB. Open tenants and the check of an imported file are counted nowhere,
and the proxy holds each pipeline's answer whole. [The entry on admission](../admission.md) has the details.

No test shows it: it was seen once, under a container's limit.
