# A lane whose nodes are all away stops every upload

**Open. Found by** an independent tester, a model, who killed everything and kept three of ten nodes away. They held only an unused lane. Every put got 503 for the 50 s that the tester waited, and `status` warned of nothing. Release 0.2.0 resumes in 5 s.

**The cause.** [A verifier that has restarted withholds a lane's tip](bug-late-witness-of-a-lane.md) until one of its nodes answers, and a gateway's takeover waits for every lane. We keep that fix, since it prevents a loss. The takeover could treat such a lane as an unread sector.

There is no test yet.
