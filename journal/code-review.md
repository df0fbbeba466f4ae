# An independent review of the code

The reviewer wrote none of it, and asked one question: can a newcomer see the design in the layout? Behaviour was not to change, and no
test's limits, timing, load or seed did. It was not a hunt for bugs; for those see [the protocol's review](protocol-review.md) and [the second](second-review.md).

**Read:** the sources of every crate, every tool and `tests/network`, as they stood at the start of the last round of changes. **Not read:** most crates' own
tests, benchmarks and examples, the Python and shell cases, the C shim of `tools/chaos`, and `fuzz/`. What others added to the crates meanwhile was read as differences; in the tools it was checked only for circles and twins.
A graph of imports gave the circles. A search for runs of six alike lines gave about 110 pairs, and each was opened.

The large shape was sound. No role imports another, no crate imports a tool, and no file has 500 lines. No dependency was unused.

## Changed

**Nine circles of files.** Nearly all had one cause: a small type or constant lived with its first user, and a second user then imported that whole file.

| circle | files | cure |
|---|---|---|
| `net`: server and session | 2 | what sessions share is `session::Service` |
| `node`: metrics and sealer | 2 | the sealer has its own metrics |
| `verifier`: rounds, inspections and votes | 5 | when to vote again is in `resubmit.rs`, so the pure rules no longer import the I/O |
| `tools/sim` | 13 | `conduct.rs` and `scene.rs` hold what everyone names |
| `tools/load`, `tools/storm` | 3, 2 | `file.rs`, `figures.rs` |
| `client`'s uploads, the gateway's packer and tuning, its catalogue | 2, 2, 5 | broken by those who were changing them |

Two more came within half an hour, in the same way: through the verifier's parcels, and through an error's constructor in `net`. Both are gone, but expect others.

**Twins.** The search for alike lines found none of these, since each copy was short or spelt differently. Reading did.

| | copies | now |
|---|---|---|
| a lock that outlives a panic | 5 | `daemon::lock`. A node's disk code had imported the *client* for it |
| a runtime beside the main one | 3 | `daemon::SideRuntime` |
| a disk's free space | 3 | `daemon::free_bytes` |
| registering a metric | 2 | `daemon::registered` |
| the key that seals a segment | 2 | `ReplicaId::seal_key`. The node and the verifier must agree on it to the bit |
| the largest committee | 2 | `protocol::MAX_VERIFIERS` |
| the least replica, where a walk starts | 8 | `ReplicaId::FIRST` |
| a tenant with credit and a key | 3 | `Tenants::enrol` |
| a process's peak memory, and its CPU time | 3, 2 | in `rig` |

**The three ways through.** An upload, a slot and a repair each cross three processes, so none can be one function. Each step now is, and
[the architecture](../docs/design/architecture.md) links to it. Three doubled back, and their side roads were moved out: spilling a long entry from `Archive::save`,
racing for the terms from `Node::append`, and retrying from `Node::rebuild`. The node's `serve.rs` also started the node, proved and held its errors; those are files of their own.

**For tests only.** The gateway exported `run_sql`, which runs any statement on the catalogue. It is now behind the `laboratory` feature, which the binary does not ask for.

**Unnamed settings.** Four of consensus's timers and three of the gateway's metrics were in no document. They are of use, so they were documented and not removed.

**So that it stays true,** `cargo xtask test architecture` holds each crate's imports to the architecture's table, and each link there to its function.
Nothing in the repository looks for circles of files within a crate.

## Left

- **`tools/standin`'s verifiers are fakes.** Running the real `Ledger` there needs a driver for beacons, rounds and inspections, which is a verifier. And the
  client's and the gateway's fault tests use it to say what no real ledger would. The real one is under every test in `tests/`.
- **Four rate limiters** (a caller's ration, the backlog's pace, a node's reserve, the gateway's pacer). They look like one library's job, but they differ in who may
  run into debt and who pays afterwards, and those that run on virtual time take the time as an argument.
- **Paging through verdicts** is written in the command line, in `tools/load` and in `tools/chaos`. The last two check the first, and should not share its mistakes.
- **A few accessors that only tests read:** two counts in `consensus::Status`, `Round::beacon` and `net::Error::maybe_delivered`. They change nothing, and fault tests wait on them.
- **`impl Ledger`, `impl Node`, `impl Archive` and `impl Api` are each spread over many files,** which call one another with no import to show it. No graph of imports sees those circles.
  Parts with interfaces of their own would be truer, but the ledger's rules do all change one state in one step, and a rewrite was not worth its risk.
- **Consensus writes its secrets with its own code,** and not `daemon::write_atomically`: the draft has a fixed name, so that a crash cannot leave stray copies of a share.
- **`tools/database` keeps its own lock,** so that `cargo xtask` starts without building the system. `tools/cheat` keeps 25 lines of binomial bounds, against a statistics library.
- **The 110 pairs** are lists of fields or constants, signatures that `s3s` dictates, and tests that begin alike. None is shared logic. The two models of judging end in the same few lines
  of checking, and the simulation's observer has two calls with the same arguments; a shared helper would be as long.
- The seal's two `Field` loops had already been merged, in `x86/turns.rs`.
