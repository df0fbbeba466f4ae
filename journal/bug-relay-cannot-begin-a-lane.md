# The relay could not begin a new lane

**Who found it.** The project's own check of its promises. An independent tester, a model, found the cause.

**How it showed.** While nodes could not call the verifiers, the gateway's relay saved uploads only until the open lanes were full.

**The cause.** A node learns of a lane only by asking the ledger.

**The fix.** Verifiers still reach such a node, or it could pass no challenge. So each keeps one unused TCP connection open to every node, and the node uses that when it cannot dial.
It is still the node that begins the TLS handshake, so keys, limits and marks work as on any connection.

| rejected | why |
|---|---|
| The owner brings certified terms | The node must also learn how the lane closed, commit its seal and offer pads. It would take on seals that it could not deliver |
| The gateway passes on the node's calls | Answers are vouched for by their connections, and carry no signatures |
| Offer connections only to nodes that have fallen silent | It adds a second timeout, and bookkeeping to every call |

**The test.** `nodes_that_cannot_dial_any_verifier_take_batches_in_new_lanes_and_seal_them`. It replaces a test of one node beside a ledger that answered nobody, under which no lane can open.

**The cost.** A verifier holds one more socket for each node, and renews it once a minute.

**What remains.** A node takes about 8 s to give up a connection that has fallen silent. Uploads wait that long if the open lanes fill meanwhile.
