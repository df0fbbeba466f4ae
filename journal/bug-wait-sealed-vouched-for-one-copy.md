# `put --wait-sealed` succeeded with two replicas gone

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** Two of a file's three nodes lost their disks, and the ledger marked them. `put --wait-sealed` then exited 0 with a sealed receipt, which is the guides' signal that a lab may delete its own copy.

**Cause.** The command, `?receipt=sealed` and a tenant that waits all looked only at the certificate, which says that three replicas were sealed once. A receipt that was sealed already was not waited for at all.

**Fix.** After the certificate, each of them asks the verifiers how the file stands, and answers only while all three replicas have fresh proofs. It waits for a repair, and fails if the file is beyond one.
The command does not take the gateway's word for this. It looks at all its files again at the end, and checks a local file again if that has changed during the wait.
The ledger still certifies a sealed prefix whose seats are faulty: a catalogue's rebuild needs that certificate to recover a file from its last survivor, and one that was given is never withdrawn.

**Test.** `own_copies::nothing_vouches_for_a_sealed_file_while_two_of_its_replicas_are_faulty`.

**Cost.** These answers take a few more questions to the verifiers, and wait while proofs are stale, as for up to a window after an outage. `--wait-sealed` no longer works with `--network-key` alone.
