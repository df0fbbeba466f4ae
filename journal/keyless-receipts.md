# Evidence that opens nothing

A lab wants to show a funder that its files are kept, but a receipt holds the file's keys and the grants to read it.

## What can be left out

A file's name, checksums and keys are one record, encrypted under one key, and the certified roots cover the ciphertext. Proving any of the record means showing all of it.

| option | trouble |
|---|---|
| Drop the grants and keep the keys | It proves the name, but any of the three operators, or a verifier, could then decrypt the file |
| The gateway signs the name, checksums and places | A stranger could no longer change the name. It is still a party's word, and a lab may run its own gateway |
| Save a salted hash of the name and checksums in the clear beside each record | The network would then certify what the gateway said, and when. It changes the format of every batch, and [still does not show that a checksum is true](fresh-evidence.md) |
| **Keep only the certificates and the places, and say that the rest is the lab's word** | It does not show which file the ciphertext is |

We took the last, since it changes no format, and `verify` prints its limits with every verdict. The third is the one to take if funders need more, and must come before the format is frozen.

A report is a keyless receipt for many files, so one check serves both. Certificates are given once for each sector, since thousands of files share them.

## SHA-256

The parts of an upload arrive in any order, so no gateway sees a whole file go by, and its word would be worth little anyway. The audit computes the hash from bytes that it has checked.
Reading a whole archive is too much to do unasked, so that takes `--sha256`, and is done once. The hash is kept under a fingerprint of the keys and the ciphertext, since a gateway chooses names and versions.

## Dates

The ledger has no clock, and neither a certificate nor the genesis has a date. So `verify` asks the verifiers which window is open, and falls back on the window's number when it cannot.
