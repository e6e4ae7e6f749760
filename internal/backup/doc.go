// Package backup copies a whole cluster to a directory or a bucket, and brings tenants or the cluster back.
//
// Storage's files never change, so a backup is those files, each copied once, and snapshots that say which
// head and files each name had. docs/internals/formats.md has the layout, and continuous-backup.md beside it a follower's rounds.
//
// # Replacing a copy
//
// One function judges whether a copy is whole, for runs, followers, checks and restores. It looks for the files that the head and the log
// need, and for the template. It then compares each block, index node and page with its checksum, from the oldest checkpoint on, and passes
// over what an earlier copy has passed with. A file that fails is copied once more. If the tenant's present content still fails, the
// earlier copy stays.
//
// A copy continues another if its log goes through the other's last position, which has a chained hash. If its checkpoint is already beyond
// that, its history must have the other's last change byte for byte, or the other's checkpoint if there was no later change. A copy that
// isn't continued is set aside first, and so is one in doubt. That includes a copy whose checkpoint has aged out of the tenant's history.
//
// # Followers, passes and prunes
//
// They share a place with no lock, by the order of their steps:
//
//   - A follower writes its claim before it reads the place, and its predecessor looks for claims before it reports. So the new one
//     inherits all that was ever reported. A restore's fence works in the same way.
//   - For each name, readers go by the latest claim that has a tip. A pass without --follow makes all earlier claims void.
//   - Whoever finds that a tip needs an object that is lost, or can't be read at once, deletes its claim. The follower then starts again
//     from what is left, and gives the place a new id, so that no earlier report counts.
//   - Before a deleted tenant's copy is set aside, the follower fetches its last commits from what the cluster keeps of it. If it can't,
//     the copy is set aside without them, and tips and snapshots list them as owed until a second aside has them. A worker also tells of
//     all the records of a lease that ended with its own tombstone, since no later lease can go on without them.
//   - Only a prune deletes layers and files. Each tip has a horizon, the oldest round whose objects the follower may yet add to a tip, and
//     a prune spares all from there on.
//   - A follower stores an aside before the tip that drops its copies, and a prune reads the asides after the tips. So one of the two
//     spares their files.
//   - A prune deletes snapshots and tips first, and reads the holds afterwards. A reader writes its hold first, and then checks that its
//     snapshot or tips are still there.
package backup
