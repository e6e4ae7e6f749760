# When a master key is free

## The problem

Destroying a master key too early loses books, in all backups too. The status had no word for "free". It only stopped saying "keep", and that rested on four lists: a group's rotation, a tenant's forks, a shred's keys and the backup's comparison.
Each missed something: a fork in progress, a restored copy, a deleted tenant, an alias that had just moved. Each earlier fix had added one case to one list.

## The choice

Whoever moves a key first notes the master key that it leaves in the cluster record. One count then goes through all keys, and nothing else can release that master key. The lists still move keys, but safety no longer rests on them.

A count must not miss a key that is stored behind its cursor.

| Option | Verdict |
|---|---|
| Ask every worker first, as for plain copies | One worker that is down would hold up every customer's rotation. On paper |
| Hold the count valid only while no key changes | A new key is no change, and making it one costs each creation a write of the record. On paper |
| **Mark, count, release** | Chosen. The count marks the master key in the record. Whoever stores a key reads the record afterwards, and takes the mark away if its key needs that master key. One of the two sees the other |

A creation that dies before that read has no tenant, so its key opens nothing. A change of master key that dies there has. So it also looks between its claim and its publish, and the count settles the heads of the changes that were announced before its mark.
A count that expects to find keys sets no mark, so a master key that stays in use costs its tenants no writes. Once it is released, wrappings under it are refused until the operator names it again.

The count goes by what really wrapped each key: the id that AWS KMS returns, Vault's key and version, or a digest of a file. Release 0.6.0 noted none. Vault's is in the wrapped key, and AWS's in the URL unless that is an alias.
For the rest the count asks the service, each time, and names the keys that get no answer. Workers of 0.6.0 take no mark away, so nothing is released below level 5.

## Aliases

The first idea was to resolve the alias once, at the order, and wrap under that key. But that one answer may be stale too, and the whole group would then stay. Waiting five minutes in every rotation was the second, and rests on a bound that AWS doesn't promise.
Now no release rests on time: the earlier key is free when no key has it, and a late wrapping under it is refused. The five minutes only say for how long stray keys are moved, and an alias that hasn't moved is watched.

## The test

`TestDestroyingEachMasterKeyThatIsReleasedLosesNoKey` lets steps run between another's claim and its publish, kills workers there, and destroys each master key as soon as it is released. It passed 400 stories.
With the read after storing left out, it failed in the second story. With the settling left out, it failed in the ninth.

## What is left

- A rotation in the background that dies between its publish and its read, having just got a stale answer from an alias, isn't reported. No key is released while its group rotates, so it would take a worker that was paused past the rotation's end.
- A damaged record keeps every earlier master key from being free, until it is shredded.
- The count knows one cluster, and nothing of old copies of its storage.
