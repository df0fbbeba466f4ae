# A backup made after a replacement could not be restored

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** The guide asks for a backup after each replacement of a verifier. `backup` and `check-backup` both succeeded, and `restore` then failed at all four verifiers, for want of a key share.

**Cause.** A backup is the latest checkpoint, and checkpoints came only every 256 blocks. For that long after a handover the latest one named the old committee, whose shares the handover had just erased. Neither command compared epochs.

**Fix.** Every verifier also writes a checkpoint at the block that hands over. `backup` asks the verifiers for the latest committee after it has copied a checkpoint, tries again for up to a minute while its copy is older,
and then fails without writing the file. `check-backup` fails for a backup of an earlier committee.

**Test.** `backups::a_backup_made_just_after_a_replacement_can_be_restored_and_an_older_one_fails_its_check` replaces a verifier, backs up at once, empties the verifiers and restores.

**Cost.** One more checkpoint for each handover. `check-backup` now asks the verifiers, which takes up to 3 s if they do not answer. It then goes by the committee file beside the genesis, and so cannot know of a replacement that this file lacks.
