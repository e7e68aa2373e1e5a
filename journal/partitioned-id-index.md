# The id index is partitioned by hash, and keeps each partition's old ids in one run

**Status: current.**

With 34 billion random ids, a new id cost 4.1 disk reads in 16 GiB, and 11.7 in 1.5 GiB. It now costs 0.25 and 1.1.
