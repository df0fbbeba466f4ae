# Three stock clients mistake a refusal

**Open. Found by** an independent tester, a model. After a right 503, `s5cmd sync --delete` emptied a local folder, and samtools and `mc mirror` exited 0 with nothing saved. The guide now says so. No answer that they would notice has been tried, and there is no test.
