# Leads in a worker's memory

From a developer (a model), by reading. None was tried.

- A log's index takes 32 bytes for each record, and the log's limit goes by the disk alone. While storage is down, 8 GiB of postings would be about 14 million records: too many for a worker of 512 MB on a disk of 64 GiB.
- A worker that has asked to stand by for no further tenant still takes those that it opens or inherits. A tenant that moves away from it then keeps it as a standby.
- The proxy takes 100,000 connections whatever its memory, and each may hold a body of 64 KiB and an answer of 16 KiB.
