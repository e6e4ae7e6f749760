# A secret's first admin token works again on empty storage, though it was rotated out

Status: fixed
Area: access
Severity: leak

Developers (models) saw it while designing [backups](../backups.md).

The admin token derives from the secret and a generation, which storage keeps. A cluster that starts on empty storage with the old secret is at the first generation again,
so it takes the first token, however that leaked. Likewise it takes a monitoring token of a key that the earlier cluster had retired, once it has a key of that number.

**Fixed: the later tokens.** Generations counted up, so each rotation in the new cluster revived the earlier cluster's next token. A rotation now draws its generation at random.
So a cluster whose first token is used only to rotate it has nothing to revive.

**Left at first: the first token.** `paddock admin-token` and `fleet plan` make it from the secret alone, before any node runs. The secret and empty storage are also all that the *first* cluster
had when it started. So whatever token that cluster took, the second takes too, unless one of these changes:

| Option | Against |
|---|---|
| New storage draws its first generation, and tools ask a worker for it | It is a whole fix, but ends every deployment that makes the token before the cluster, and a plan's manifest |
| The first token has the time at which it was printed, and must be little older than the storage | One wrong clock locks the operator out of a new cluster, and a recent token still revives |
| A rotation leaves a note beside the secret | The units can't write there, and the note is lost with the machines |

None of those was built. Another developer (a model) looked for a survivor that could tell. A worker's or a store's directory refuses other storage already, so the bug needs them emptied. Coordinators hold only membership,
and are emptied with the rest. That leaves the first option, which would lock out every script that follows 0.2.0's manual on every new cluster, for the sake of one that reuses a secret whose first token leaked.

**Fix** Tokens now derive from the secret and [the cluster's id](../founding.md). Empty storage serves only after `paddock init` has founded a new id on it, and an id is founded once.
The first token can still be made before any node runs, since the id is drawn first. `TestANewClusterWithTheSameSecretRevivesNoToken` and `TestOnlyInitFoundsAClusterAndEachIDOnce` in `e2e` show it.
