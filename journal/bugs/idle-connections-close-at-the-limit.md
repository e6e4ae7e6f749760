# A worker at its limit of connections closes idle ones

Status: limit
Area: overload
Severity: refusal

- Symptom: A request on a kept connection gets no answer
- Trigger: A worker is at [its limit of connections](../../docs/internals/admission.md#memory-and-disk), and closes one that has been idle for 3 s just as its client sends
- Remedy: Put [the proxy](../../docs/applications/proxy.md) in front of so many clients, or retry with a key

Developers (models) saw it with `paddock bench overload`, where 2,175 requests got no answer. It was first noted with [the harm to light tenants](overload-harms-light-tenants.md).

A worker can hold only so many connections. At that limit it must shut out every new client, or close some that are idle, and HTTP/1.1 has no way to warn an idle client first.
