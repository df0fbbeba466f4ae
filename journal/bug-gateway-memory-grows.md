# A gateway's memory has not been seen to level off

**Open. Found by** the project's own overload run, and measured again by an independent tester, a model. At about 9 puts and 9 reads a second, the resident memory was 269 MB after 11 minutes, 302 after 30, and 321 after 40.

**The cause** is not known. The growth is 3.3 kB a file, and the catalogue takes 2.8 kB, so it may be SQLite's cache of 64 MiB filling. It would then stop after about 23,000 files, which a run of an hour would show. That does not explain [the earlier jump](overload.md). There is no test that is expected to fail, since only a run of hours could tell a leak from a cache that is filling.
