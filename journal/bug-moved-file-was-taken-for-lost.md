# A file that had just moved to a sound copy was renewed without a charge

**Found by** a failure of `a_lost_sector_is_not_renewed_for_a_file_that_has_a_sound_place`, which waited in vain for a charge.

**The cause,** as far as reading shows. A renewal takes a file for lost if it rests on a lost piece and a search finds no better copy. If another job moved the file meanwhile, the search found nothing better than that.

**The fix.** The renewal looks at the file again after the search.

**The test** is that one, which meets the race only now and then.

**The cost.** One more read of the catalogue for each lost file.
