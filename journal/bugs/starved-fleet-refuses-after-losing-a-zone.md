# On starved machines, a zone's loss or restart overloads the rest

Status: open
Area: cluster
Severity: outage

- Symptom: Some tenants' requests wait for over 10 s, or get 429, for up to a minute
- Trigger: A zone falls silent or restarts while other guests take much of the workers' time, above all if a worker is out for being slow
- Remedy: Give workers cores of their own, and room for a zone's loss without any that is slow. Upgrade at a quiet time, and a host at a time

A developer (a model) found it on twelve virtual machines. Release 0.5.0 did better there when a zone fell silent. Nothing was lost or wrong.

**Cause.** It is only partly traced. [The runs](../release-at-size.md#a-silent-zone) have the figures, and what we would try.
