# Evidence that opens nothing

A lab wants to show a funder that its files are kept, but a receipt holds the file's keys and the grants to read it.

## What can be left out

A file's name, checksums and keys are one record, encrypted under one key, and the certified roots cover the ciphertext. Proving any of the record means showing all of it.

| option | trouble |
|---|---|
| Drop the grants and keep the keys | It proves the name, but any of the three operators, or a verifier, could then decrypt the file |
| The gateway signs the name, checksums and places | A stranger could no longer change the name. It is still a party's word, and a lab may run its own gateway |
| **Save a salted hash of the name and checksums in the clear beside each record** | The network would then certify what the gateway said, and when. It changes the format of every batch, and [still does not show that a checksum is true](fresh-evidence.md) |
| Keep only the certificates and the places, and say that the rest is the lab's word | It does not show which file the ciphertext is |

We first built the last (025c06e), since it changed no format. But anyone who had seen such a receipt could put another name in it, so we took the third before the format was frozen. It costs 32 bytes for each record, and 33 for the SHA-256.

- The commitment covers the list of pieces too. Otherwise a lab could pair a true name with any batches that were certified.
- The salt comes from the record's key, so a rebuilt catalogue has it, and nothing new is stored.
- An entry that is spilled is not at hand when its record is packed, so that record carries the hash of the description.

What is left on the gateway's word is that the ciphertext decrypts to bytes with those checksums. Removing that would take a zero-knowledge proof of ChaCha20 and SHA-256 over every byte.

A report is a keyless receipt for many files, so one check serves both. Certificates are given once for each sector, since thousands of files share them.

## SHA-256

A gateway hashes a body that comes whole, and saves the hash with it. The parts of a multipart upload arrive in any order, and SHA-256 cannot be combined from parts.

| for a multipart upload | trouble |
|---|---|
| hash the parts in order at completion | they must all stay in the spool until then, and completion takes as long as a read of the file |
| the uploader states the hash | stock clients do not, and the gateway would vouch for a hash that it had not checked |
| **the audit reads the file once** | the first report reads those files, and the certificate covers only the parts' hashes |

That read was at first opt-in, so the usual report had no SHA-256 at all. It is now the default, and only files that have no hash are read. The hash is kept under a fingerprint of the keys and the ciphertext, since a gateway chooses names and versions.

## Dates

The ledger has no clock, and neither a certificate nor the genesis has a date. So `verify` asks the verifiers which window is open, and falls back on the window's number when it cannot.
