# Cheaper wakes

## The proof travels with the call

A worker read its newest landmark before and after a publish, and after a claim, to prove that storage is no old copy. Now the call carries the landmark, and the store that gets it looks for that first: in its own table, and failing that with a peer.
Within one start a store's heads never go back, so one look proves what the two reads did. A read through that same store would have passed whenever the look does, and a claim can no longer land on the copy before it is found out.
The landmark is the newest as the attempt is sent, which is one round trip older than before, beside the 2 to 3 s that landmarks take to spread. Listings and S3 keep the separate read.
