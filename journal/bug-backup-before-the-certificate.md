# A file on a backup from just after its receipt was lost with the catalogue

**Who found it.** The project's own record [admitted it](bug-partial-survivor-stranded.md#without-the-catalogue).

## How it showed

A segment's last copy was a disk that had been backed up within two slots of a receipt, and the catalogue was lost too. The rebuild did not find that file, so only the lab's receipt could read it.

## The cause

The data root covers later batches too, so it cannot check the first ones. Only a batch's certificate showed that it was saved, and the node fetched that after the lab had its answer.

## The fix

The gateway signs a header for each batch, and the headers of a lane form one chain. A segment is always a prefix of that chain. So given the chain's first headers, either some prefix of them gives the segment's data root, or the segment has all of them.
That needs nobody's word but the gateway's own, and a node cannot pass off a refused upload by leaving headers out.

A node now keeps each signed header, before it signs for the batch. A rebuild that cannot read a sealed segment whole asks for them with `node/headers/1`. It saves each such batch again in a fresh lane, which gives it a certificate and three replicas.

| rejected | why |
|---|---|
| Store the certificate on the nodes before answering | It adds a round trip to every upload |
| Take the node's list of batches on trust | A lying node could bring back an upload that was refused |
| Put the header in the batch's file | It saves a file, but changes a stored format |

## The tests

`a_backup_from_before_the_certificates_came_gives_back_its_files_without_any_catalogue`, and `no_choice_of_headers_passes_off_a_batch_that_its_lane_left_out`.

## The cost

Each batch of a shared segment costs its nodes one small file, which is written on the way to the receipt and is not synced. That has not been timed.
The gateway pays for such a batch again once in each run, until the sector is named in `lost_sectors`.

## What remains

A backup that an earlier build made has no headers. A snapshot of the bare device may lack them too, but [nodes now sync the certificate](bug-certificate-was-not-on-the-nodes.md) before the lab has its answer.
A lab's old receipt for any rescued file still names the lost segment, and reads it only while the old disk lasts.
`a_rescued_files_old_receipt_reads_it_once_the_backup_is_gone` is expected to fail.
