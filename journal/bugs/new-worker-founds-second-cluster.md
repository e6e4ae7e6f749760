# A new worker founds a second cluster on stores that lack their mounts

Status: open

**Found** by an independent tester (a model), in a run that started workers and stores on empty directories, and then gave them their own back.

**How it shows** The first group's three stores are on empty directories, and the running workers refuse them. A worker starts on an empty directory while the coordinators are down. It serves: existing tenants get 404, and a tenant that is created there takes writes. Once the stores have their own directories again, that tenant is gone. The other tenants lose nothing.

**Cause** A new directory learns of the running workers' storage only from the coordinators (`View.checkStorage` in `internal/cluster/binding.go`). Without them it takes empty stores for a new cluster's, and gives them an identity.

The run that found it had its coordinators up, and the stores were swapped just as the worker started. By reading, `bind` checked the identity that it first read, and `storage.Identify` then made another. A second new worker joined that one. This form was seen once.

**Not fixed** Nothing was tried.

**Case** `openbugs/cases/new_worker_founds_second_cluster.py`. With the coordinator up, the worker takes no clients.
