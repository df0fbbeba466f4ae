# A short rollback went unnoticed

**The problem.** [Witnesses](no-rollback.md#witnesses) held the network's signature on a recent block. Verifiers made one each second and witnesses fetched one each slot, so a receipt was two or three seconds ahead of all evidence.
An independent check put all four verifiers back by 0.5 s under load, six times. Five went unnoticed, and 15 of 1,186 listed versions were gone after the next rebuild.
In another trial the nodes in reach were rolled back too, so the verifiers started, and a gateway acknowledged 183 writes on their fork.

**The cause** of both is that evidence travelled apart from answers. A gateway could act on an answer whose evidence it lacked, and believe a verifier that had not seen the evidence that it had.

## Options

Only the last was built.

| option | against |
|---|---|
| Wait for the next mark before each receipt | Three more one-way trips |
| Show a batch's certificate as a mark | It names no block. A ledger forgets sectors that have ended, so a verifier could not tell an old certificate from one of a lost history |
| Send shares of a mark with the receipt's shares | Verifiers answer from different heights, so their shares would not combine unless the ledger stored a height for each batch. It costs the gateway a second combination, and covers no transfer or renewal |
| **Each verifier signs its own marks, and they ride on every call and reply** | A witness keeps one for each verifier, and each call has a header of about 300 bytes each way before compression |

Our wrong guess was that evidence must be the network's signature. It only has to convince one verifier that it has forgotten something, and its own signature does that.
A receipt has f+1 honest signers. Once they stop, nothing more is signed.

That also removed the round of shares between verifiers, the call that exchanged marks, and the limit of one hold-back in 10 s. That limit was there because a liar could show a slow verifier the network's newest mark. A verifier is never behind a mark of its own.

The mark is a cookie of the transport, so no call changed its format. A verifier signs once a block, and recognizes its last 4,096 marks by comparing bytes. A receipt costs no further trip, and one more sync at the gateway, which concurrent receipts share.

## A race

A call can leave with an old mark, wait for a connection, and reach a verifier that has been rolled back meanwhile. If its reply replaced a mark that arrived in between, the evidence would be gone.
So a mark names the verifier's run. One from another run replaces only the mark that this very call showed, and otherwise the reply is dropped.

## What a review found

- The gateway that acknowledged a write may be down when the verifiers return, and its standby had no marks. Gateways that share a catalogue now pool their marks in it, at one more catalogue write for each batch.
- A gateway acknowledged even if it could not write its marks. It now waits.
- Starting verifiers asked only nodes, so they could answer one gateway from a fork before another had called. They now listen for 2 s first.

## What remains

Verifiers cannot tell a witness that is out of reach from one that is gone for good, and must start without it. So while every witness of the lost blocks is away, they answer the others from a fork.
For the last slot's writes the only witnesses may be the gateways of the catalogue that lists them. A mark is too old to check once its block has been deleted, or the committee has handed over.
