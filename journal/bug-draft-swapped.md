# A gateway could make `get` deliver any bytes as checked

**Who found it.** An independent review of f3a18aa found it.

**How it showed.** A hostile gateway listed a second file under the name of the first one's draft, and timed it to land between the check and the renaming.

**Cause.** A draft's name follows from what the gateway knows, so that a second attempt can find it, and both the check and the renaming went by that name.

**Fix.** `get` refuses any name from a gateway that looks like a draft's, in either case. Before the renaming it also checks that the name still leads to the file that it wrote.

**Tests.** `own_copies::get_spares_pipes_and_drafts_and_writes_no_more_than_the_receipt_is_for`, and `a_name_cannot_be_that_of_another_file_s_draft`.

**Cost.** A saved file with such a name has to be fetched by its full name, to another.
