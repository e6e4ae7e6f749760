# Accepting a loss while the old workers still run gives two writers

Status: open

Developers (models) reasoned it out while designing [what happens to lost directories](../lost-directories.md).

`accept-loss` lets a takeover go on without the old members' answers, so it fences none of them. An old writer and its standby that are only cut off go on
acknowledging commits, which then vanish.

No full fix is known: the old pair can't tell "storage is down", when it must go on, from "cut off, and the loss accepted". The window could be narrowed if workers
polled storage for a later start under their name, and `accept-loss` waited out one poll. That hasn't been tried.

No test shows it: no case is written; it needs two sets of workers under the same names.
