# A default lock that is applied late is too short

**Open. Found by** an independent tester, a model, from reading only.

**The cause.** [The late lock](bug-unread-default-lock.md) counts from the file's date, which is now the start of its upload. So a default of one day never locks an upload that took two.

There is no test yet.
