# A new usage file forgot a doubt, and a deleted file returned

**Found by** an independent tester, a model.

**How it showed.** A rebuild rightly doubted a file whose deletion had ended. The operator then removed the usage file, or put back an old one. The next rebuild served the file.

**The cause.** The window that marks such files was only in the usage file. The gateway wrote a new file without it, and with a date that vouched for all tombstones. The doubt for a sector that was given up was dropped in the same way.

**The fix.** The catalogue keeps every doubt too. Both jobs that move the file's dates first add those doubts to it. The migration works the window out from the files that release 0.2 has doubted.

**Tested by** `a_new_usage_file_has_the_doubts_of_its_catalogue`, in `objects`.

**The cost.** One column, and one query for each of those jobs.
