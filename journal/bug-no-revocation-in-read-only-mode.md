# A lab could not revoke a key in read-only mode

**Who found it.** The project's own list of limits had it.

**The cause.** The gateway took every `DELETE` for a write. So a stolen key went on reading until the operator revoked it.

**The fix.** A revocation changes only the tenants' file, and is let in whenever reads are.

**The test** is `a_lab_can_revoke_a_key_in_read_only_mode`.

**The cost.** A read-only gateway can write to its tenants' file.
