# Choices made at the start, by argument

These were settled before there was anything to measure, and no alternative was built. This page was written afterwards, from the first design, the code and
the commits that it names. Its figures are arithmetic, unless it says otherwise.

## Decode every new segment, and do not sample it (28c902b)

**The problem.** Challenges show that a node holds what it committed to. They do not show that this is the lab's data, sealed.

| | |
|---|---|
| a SNARK of the seal | Needed where decoding is as slow as sealing. It would add a prover to every receipt's wait |
| decode a sample | One faked segment in an append would usually get a receipt |
| **f+1 verifiers decode it all** | A decode costs under a hundredth of a seal, and one of the f+1 is honest |

The price is that verifiers' work grows with the bytes saved. It became the bottleneck at 150 machines, and led to [decoders](decoders.md). A flood's 9 GB/s is
too much even so, and there a repair is sampled first and [decoded from a backlog](flood-at-the-ledger.md).

## The ledger knows sectors, and picks their nodes (085ac11)

Two years of uploads are 5 billion files, but only 20 million sectors. So files are left to [gateways' entries](entries-by-content-address.md), and a receipt is a path from a file to a certified sector.

A payer who chose its nodes could choose three of one owner, or its own. So a beacon that is made after the request picks them, and opening a sector costs a fee, or the payer
would draw until it liked the result. Three operators are required. Three regions are only preferred, since otherwise a network with two regions left could save nothing.

## A stream cipher, with no tag (f261f38)

Every byte that is read is checked against a certified data root before it is decrypted, so a tag would check nothing more. ChaCha20 alone can begin at any byte, which ranges need, and lets
`verify` encrypt a file again to compare it. The price is that any bytes decrypt to something, which is [why a record has a mark](entries-by-content-address.md#what-else-changed-on-the-way).

## One encoding (693b463)

Sockets, disks and signatures all use `postcard`, and bytes left over are an error. A second encoding for calls, as protobuf would be, means that what is signed is not what is sent.
The price is that it does not describe itself: a new field is a new version of the call, and [an upgrade](../docs/operations/deploy.md#upgrades) cannot yet change the ledger's records.

## commonware for consensus and the network key (5bcb00c)

It has BFT ordering, threshold BLS, a ceremony and resharing in one Rust library, and a deterministic runtime to test them on. A throw-away prototype of four processes reached
finality in 31 ms. Its API changes monthly, so it is pinned exactly and [kept behind a small interface](order-then-execute.md). We had to guard against
[double votes](never-vote-twice.md) and [published shares](resharing.md) ourselves.

## `s3s` for S3 (c8e5df8)

It checks signatures and speaks the XML, which we did not want to write. The prototype showed that it trusts too much: an unsigned `x-amz-copy-source` turns a presigned PUT into a copy of
any file, and it checks neither Content-MD5 nor CRC32. So `s3/src/guard.rs` screens each request first, and we check the checksums. It is pinned at 0.14.1, the last that Rust 1.95 builds.
