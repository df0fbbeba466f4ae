# Three results that had no explanation

**Who found them.** The project's own runs. None of their logs was kept, so these are arguments and not diagnoses.

| result | what we know now |
|---|---|
| [`wages` (613118987) was once 270 credits short](promise-check.md) | A lane's rent is 30 credits a tick there, so that is just nine ticks of it. Renewing a lane moves the spent rent from the owner to the treasury, and leaves the escrow as it was. The check read those two balances at different moments, and guarded only against a change of the escrow. Its next sum was whole, and the ledger's random histories assert after every step that credit is conserved |
| [A run across regions counted one fault against a node](slow-receipts.md) | That run killed, paused and cut off nodes, so faults were to be expected. It did not record whose this was, and we have not repeated it |
| [One commit came 53 slots late](bug-no-time-to-commit.md) | That is 10.6 s, in a scenario that kills nodes for 20 s. Nodes now [log each stage of a seal](bug-unharmed-nodes-seal-late.md), so another would show its cause |

We changed nothing for them.
