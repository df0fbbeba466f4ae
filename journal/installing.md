# Installing and packaging

**The problem.** `cargo install --git` failed in `commonware-utils`. It ignores the lock file, and took release 2026.12 of commonware's macros beside release 2026.10 of the rest. We had pinned only the crates that we import.

**The choice.** The other seven are pinned under a target that matches nothing, so the resolver sees them and the compiler does not. A test compares the pins with the lock file.
Telling users to pass `--locked` would have left the obvious command broken. Another dependency can still break an unlocked install, and no test compiles one, since that takes a whole release build.

The packages are made with `dpkg-deb` and `tar`. We did not try `cargo-deb`, which CI would have had to compile. The units name the program without a path, so the same files serve `/usr/bin` and `/usr/local/bin`.
The `.deb` restarts nothing, because roles must be upgraded in order. It leaves the TCP settings as an example, because labs install it too.
