# A gateway's memory has not been seen to level off

**Open. Found by** the project's own overload run, and measured again by an independent tester, a model. At about 9 puts and 9 reads a second, the resident memory was 269 MB after 11 minutes, 302 after 30, and 321 after 40.

**The cause** is not known. SQLite's caches could explain it, and nobody has checked that. There is no test.
