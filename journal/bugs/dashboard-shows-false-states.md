# The dashboard showed false states

Status: fixed
Area: operations
Severity: minor

**Found** in a trial of the dashboard by an independent tester (a model).

| It showed | Cause | Fix |
|---|---|---|
| No tag of a deleted group among those that end soon | It asked for the tags of the groups that exist | The list of groups names the deleted ones that have tags |
| "Shredded" for a name whose later, plain tenant could be undeleted | The server looked only at the name's keys | It also looks for a deleted tenant. The name's page lists those |
| Only "Not redundant" while a group of stores served nothing | The status named the stores that were down, and advised empty directories even then | It says what the group's tenants can't do, and asks for the stores' own directories |
| Default limits to a token that may not read the cluster's `concurrent on` | The page and the command took a refusal for "off" | Both say that the setting couldn't be read |

A name's page finds its deleted tenants only among the first thousand.

**Tests** `TestDashboardOfTagsKeysAndStores` and `TestStatus`.
