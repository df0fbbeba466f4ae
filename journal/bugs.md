# Bugs, and how each was found

| what went wrong | found by | fix and its test |
|---|---|---|
| A flipped bit in the gateway's catalogue changed the claim that it read back. In a file's key that means wrong bytes with a 200; in an index, a lost name or an old version | Working out what flipped bits should do to each role, and then a test that flips them one by one. Fourteen storms on the old code had missed it | A checksum on every page ([why](chaos.md#rot-in-the-catalogue)). `a_flipped_bit_anywhere_gives_an_error_or_the_right_answer` |
| A verifier that started on a full or damaged disk panicked in its main task, and so never came to discard its blocks | Exit status 101 in the storms' records | The panic is caught and becomes a disk error. `a_start_on_a_failing_disk_is_an_error_and_no_panic` |
| Verifiers counted double votes, but showed the count to nobody | The checker needed it | The metric `verifier_double_votes`. Without it no storm can converge |
| One block from a lying verifier stopped every ledger for minutes, and again at each replay: a repeated cutoff had its round judged again (36 ms), and each false beacon was checked (1.5 ms), 16,384 times over | [Reading](protocol-review.md) what each vote costs, and timing it | A cutoff counts once, a seat gets one beacon check in a round, and a report names only what was asked. `abuse::a_repeated_cutoff…`, `a_verifier_that_forged…`, `a_report_of_what…` |
| A node that answered just after the deadline made any verifier that had stalled for 3 ms abstain from the whole slot. It could void a friend's misses, or every slot | The same review: asking what a node can make a verifier do | The excuse is now for that node alone. `…is_always_excused_and_shields_no_other_node` |
| A stranger who renewed an open sector made its owner pay for the longer term on every later append | The same review: asking who can change a price | The stranger pays as if the sector were full. `a_stranger_who_renews…` |
| A few sectors with no sound replica on live nodes led the repair queue for good, and took every hand | The same review | While a stuck sector leads, half the slots start at a random place. `sectors_that_cannot_be_repaired…` |
| A node that missed one slot now and then restarted each verifier's wait for a segment, so a fake repair was never condemned | The same review | Waits outlast an absence. `a_node_that_is_silent_now_and_then…` |
| Losing all three replicas cost no collateral, since only a saved replacement took it | The same review | What is still due when its sector ends pays the owner. `losing_all_three_replicas…` |
| An unaffordable `OpenSector` bought a pass over every node, and a `GiveUp` that repeated one replica ranked its sector again each time | The same review | Both stop first. `nodes_are_not_searched…`, `giving_up_a_replica_again…` |
| Setting verifiers' clocks back halted the ledger for as long as the step: commonware times its rate limits by the wall clock. Clocks more than a day apart could not connect at all | Storm 15, which never converged | Consensus gets a clock that cannot jump, and handshakes allow any skew. `verifiers_go_on_when_their_clocks_are_set_back_or_were_days_wrong_at_the_start` |
| Verifiers that were split, and cut off from the nodes, still trusted their last slot. So they found every read "undelivered", and honest nodes were faulted | [Simulation](simulation.md), seeds 22 and 43 | An inspection's clock runs only while recent slots reach the nodes. `a_verifier_that_has_had_no_slot_lately…` |
| A verifier that came back with an old disk took a round that it had released for a new one, and vouched for a stale beacon. A resealed proof got a yes | Foreseen in the journal; simulation, seeds 880, 1204 and 1613 | It votes a random number at each start, and trusts only later rounds. `…though_the_restart_forgot_its_round` |
| Once all nodes were thought absent, a verifier that heard none was not "isolated", and said no to them all | Simulation, seed 3061 | Hearing nobody is isolation. `a_verifier_that_hears_no_node_blames_none…` |
| A verifier that slept from before a slot opened until after it closed released the next at once, and a liar made that a beacon 440 ms after the last | Simulation, seed 8399 | It counts the slots judged. `a_verifier_that_slept_through_a_whole_slot…` |
| Rationing excuses for late proofs let a verifier say no to one that a 260 ms leap of its own clock had made late | Simulation, seed 127, minutes after the ration went in | The ration has gone. `…is_always_excused_and_shields_no_other_node` |
| The catalogue's checksums were silently off: they knew pages of 4 KiB, and a change that landed beside them made pages 8 KiB | Their own test, after the merge | One module now sets the size, and refuses to read a page of any other. The same test |
| `devnet` took it that outgoing connections use ports from 32768 up. Where they start lower, one could take a member's port | 8 of the first 100 storms on VMs did not start | It reads the kernel's range. `a_block_stays_clear_of_the_ports_for_outgoing_connections` |
| On a disk capped at 4 MiB/s, honest nodes sent late openings whenever caches were cold, and sound replicas were replaced. Two whole-segment reads already on their way took all of the deadline | [Power cuts with capped disks](power-loss.md#run-2-failed-its-check) | Segments are read in pieces that each give way. `a_slow_disk_is_read_in_small_pieces_and_a_proof_comes_between_them` |
| Once every founding verifier was replaced, a node or gateway that lost its disk knew nobody to ask, and nor did any one-shot command | Asking where each role keeps the committee | It is also kept beside the genesis. `a_receipt_outlives_every_founding_verifier…` |
| The scrubber took a segment that was being deleted for a damaged one, and raised a false alarm | One such line in a flood's logs, with no disk harmed, and then reading for a cause | It passes over what is no longer held. The race has no test |
| A record in a node's table with a good checksum and a huge segment index had it allocate 195 GB at start | The fuzz target `node_table`, within seconds | Such a record is a blank slot. `a_record_of_a_place_that_no_sector_has_is_no_record` |
| **A disk that was full for one second made a verifier delete its blocks,** as long as f+1 others answered. Two of four did so together; with a third disk lost, one copy of the ledger was left, and the three answered from height 0 | Storm 181, `5_verifiers_never_go_back` | Blocks go only if the disk takes writes and 2f+1 others are well. `verifiers_keep_their_blocks_when_their_disks_are_only_full` |
| In the storms, harm to a link did not reach the challenges on it, since a node copies that socket's descriptor | Storms 105 and 175: nodes that were cut off passed | The shim follows copies. The checker was right, and is unchanged |
| Where windows are short, a node that proved and then hung on every read was never faulted: its inspection was replaced before the verifiers' third try had timed out | A real node that does so passed 60 windows of 60 | An inspection lasts at least 40 s. `proving_but_not_serving…` |
| A node that said it had committed an append, and had not, held the upload until the ledger's limit: 8 minutes on `production` | Listing what a node can answer to each call | The gateway [moves on](moving-early.md#when-to-suspect). `uploads_go_round_a_node…` |
| The gateway kept going back to a node that stalled its appends, and waited longer each time. A 1 MB upload was still not saved after two minutes | A real node that does so | The gateway bears a grudge. The same test |
| Keys with one credit each got a ration each at every verifier, and a transaction of 60 KB counted as one. 24 of them grew each verifier's disk by 24 MB a second | A real flood | A ration takes a sector's price, and counts bytes. `keys_with_a_credit_each…` |
| Free keys filled the queue in which a node asks the ledger whether a caller may read for a repair, so real nodes were told "busy" | A real flood of 1,000 keys | Keys that are not nodes share one place. `free_keys_stop_no_upload…` |
| Free keys could hold all the memory that a node gives to strangers, and gateways are strangers | Reading the transport's limits | The address that holds the most loses a connection. `free_keys_that_fill_the_strangers_memory…` |
| Pausing repair on a crowded machine, to spare receipts, made it miss its stated time on 8 cores | [The check after the last fixes](final-check.md#0d18ffd-fails-the-stated-time), six of seven `rig` storms | Reverted. The storms are its test |
| **One late node halted windows and repair for all** while verifiers were short of CPU: they abstained from the whole slot, and any void repeated it | 78 of 200 storms with one core each | [Verifiers abstain node by node](abstention.md), and a node makes up its own voids. The same storms; `make_ups` |
| With two honest verifiers out, a liar could pass a friend in the slots that it could answer, and void the rest | Asking who can choose a void | A slot needs 2f+1 to take part. `if_a_slot_counted_on_two_reports…`, `NoSecondChance` |
| A stalling verifier said yes to a prompt proof but abstained on silence, so a cheater could have had a second chance at each miss | The same question | It says yes only where it could have said no. `…says_no_yes_where_it_could_not_have_said_no` |
| The storms' checker put a saved empty file's receipt down to a later, refused upload of the same no bytes | Storm 45, `1_refused_leaves_nothing`. The receipt had been seen before that upload was sent | A receipt may be an earlier write's if the bytes and the sectors are the same. Three new cases in the checkers' own test |
| A request for server-side encryption, an expected owner or a region got a 200 and nothing else. So did a lock or an ACL in a presigned URL's parameters | [Reading](stock-clients.md#cephs-s3-tests) what we refuse beside what S3 offers | They are `NotImplemented`. `test_what_we_do_not_have` |
| The simulation took an excuse for a late answer to an empty challenge for an excused reseal | Seed 4828, `NoSecondChance`, a checker that was an hour old | It tells a reseal from a late reply, and still catches its planted bug |
| A gateway served reads from a copy of its catalogue that was taken halfway through catching up, and said that saved files were absent | Storm 174, `1_saved_stays`, on a build from before the fix | Its witness also names a run that was level. `a_witness_speaks_only_for…` |
| Verifiers 80 ms apart that started together took up to 49 s to connect, since each turned the other's call away while it dialled | [The start of a network on VMs](many-machines.md#verifiers-took-30-and-49-s-to-meet) | A pause between dials. `far_verifiers_that_dial_each_other_at_once_still_meet` |
| In a test, a node "short of one replica" passed three windows beside a lying verifier | A failed run of `lying_verifiers`, whose log had misses in first challenges and none in slots | The cheater was wrong, not the judging: it dropped whichever replica came first on its disk, which could be a new append that was never saved. It now drops one that it held when it turned |
| Offered nearly what shared cores could seal, the network began every append at once and finished almost none | [A run at 85% of capacity](alone-or-in-lanes.md) | The gateway holds bulk to `shared_cores` |
| **A change of committee could halt the ledger for good.** A verifier slow to take the handover asked for the old chain's next block, and was rightly told that there was none. The new chain starts at the same height, so it took those answers for "pruned", and stopped to wait for a later checkpoint, which needed its vote | `a_member_down_across_the_handover…`, once, at a load of 400. Its message pointed at the wrong verifier, and 900 more runs passed. The clue was a transaction still waiting a minute after it had expired, so that verifier's status was stale. Our first guesses were a dead link and a stuck disk. With slow syncs and stalls, 1 run of 230 then stopped in that way | An answer names its era. `a_member_slow_to_take_the_handover…` failed 12 runs of 12 before, and none of 32 after |
| The consensus fault test named its committee with the same bytes each time, took the first naming's delivery for a later one's, and stopped every verifier while that was only in memory. No handover followed, rightly | `no_run_of_faults…`, twice, at loads of 200 to 400. With slow syncs 7 runs of 8 failed, and in just those the naming was in no block | The test was wrong. Each naming differs, and must be in a new block before the fault. Its seed, faults and limits are unchanged |
| The test of a new seal waited for a sector to fill, by saving the same bytes again. Since a resent file shares its pieces, that fills nothing | `a_new_seal_is_for_new_sectors…` | The test saves fresh bytes |
| In the cheaters' control, gangs that should pass failed 2 windows of 16 | `…pass_when_the_seal_is_too_quick`, at a load of 400 | No bug, and no change: a starved reseal does miss the deadline. On two cores beside 0, 4 or 12 spinning processes, 28 runs of 28 pass. Beside 30, a gang's quickest reseal took up to 3 s and both runs failed, though no honest node did |
| **`put` said "already had" of a file whose term was over,** or whose replicas were all lost, and sent nothing | [Reading](second-review.md): a receipt stays valid for ever, and the catalogue lists what has ended | It skips only what the ledger still keeps. `put_does_not_skip_a_file_whose_term_is_over` |
| A lying verifier that asked first could evict a node's proof, say no, and so make every witness's recall read the disk again. Late openings would then fault an honest node | The same review: asking what a recall rests on | What f+1 have asked for is on nobody's account. `a_liar_who_asked_first_cannot…`, `asking_again_and_again…` |
| A witness could be surprised by a stall for three times as long as a reader, which took a cheater's worst case past 1% | The same review: redoing the sum for the new path | It must have been calm four times as long. `a_verifier_is_a_witness_again_only…` |
| The cutoff allowed for two deadlines of listening, and a witness may take three and a half. Its yes could miss the count | The same | Five deadlines. `a_round_is_cut_off_only_once…` |
| Verifiers asked for a slot's proofs in a burst, and one of them took over all of a dead one's turns. Their links lost packets, and an honest node was faulted | [The first whole storm](proof-storm.md) | Challenges are spread over the slot, and turns are shared. `a_call_waits_for_the_openings_before_it`, `verifiers_read_in_turn…`, `cargo xtask storm` |
| A newcomer that died for good blocked every later replacement of a verifier, and two dead verifiers of seven could not be replaced at all | Asking what an operator does next | The treasury can [cancel, overrule, or name up to f together](resharing.md#giving-up-on-a-newcomer). `a_replacement_whose_newcomer…`, `two_dead_verifiers_of_seven…` |
| Four nodes whose long appends hung filled a verifier's memory for admissions, and three that stalled in one sector held an upload until it expired | [Reading](second-review.md) | [Six places for each node](abuses.md#hanging-on-an-inspection), and a limit on a whole append. `a_dozen_nodes_whose…`, `an_upload_does_not_wait_for_three…` |
| A decoder's warrants never expired, so a former one could go on using its verifier's share of every node | [Reading](second-review.md) | They last 60 ticks. `anyone_may_fetch_what_a_verifier_has_lately…` |
| Three nodes that served only verifiers kept a file from its owner, and were paid | [Reading](protocol-review.md) | The owner can [demand a segment](abuses.md#serving-only-verifiers). `nodes_that_serve_only_verifiers…` |
| A flood of transactions kept a gateway with no credit from starting, and so from serving reads | [Reading](second-review.md) | Closing a sector is free, and so is one lease a window. `a_gateway_with_no_credit…` |
| **A gateway listed files after their term,** so a stock client's `sync` skipped what was gone. And `put` took an ended receipt after an upload | [The second review](second-review.md) | [The end of a term](the-end-of-a-term.md). `a_file_is_gone_from…`, `put_counts_nothing_as_saved_on_a_true_receipt…` |
| A gateway that had lost its lease gave stale reads until it heard so | Known since gateways first shared a key | [It needs the verifiers' recent word](stale-answers.md). `a_gateway_that_wakes_without_its_lease…`, `nor_does_one_that_is_displaced…` |
| A deleted bucket whose making was renewed came back in a rebuild | [Fixing the same for files](keeping-files-hidden.md) | Its deletion is saved again. `a_bucket_deleted_from…` |
| `audit` passed a newer version with other bytes than the lab's receipt | The second review | It fails, and names both versions. `an_audit_objects_to_a_newer_version…` |
| A gateway that was stopped dropped its uploads: 160 of 1,493 in a rolling upgrade | That upgrade | It finishes them first. `a_gateway_that_is_stopped_finishes…` |
| A copy cost 1 KiB however long its entry was, and so did 8 KiB of headers | The second review | An entry costs its length. `a_copy_pays_for_a_long_entry…` |
| A command could miss what the one before it had done: f+1 verifiers gave the outcome, and f+1 others then agreed on the past. `renew` also worked out its price from a look taken beforehand, and gave up if the sector was taking an append | `files_are_renewed…` failed once at a load of 350, and left no log. These are the races that reading found, and the first two would each fail it | Commands wait for 2f+1, the ledger says what a renewal took, and `renew` waits for the append. `a_transaction_is_spread_only_once…`; the failure itself was never reproduced |
| A witness whose link to the nodes came and went abstained whenever a cheater withheld its proof during an outage, and said yes when it had the leaves. Stalls were rationed, and outages were not | Writing down, for the simulation, what a witness's abstention may cost | After such a recall it reads for 128 deadlines. `a_witness_that_was_cut_off_in_a_recall…`, and `NoSecondChance` with `--witnesses` |
| A witness ends a slot late, and its old news then hid that a later slot had found it cut off. It could blame a node for a first challenge or an inspection | The same, by reading | The newest news stands. `a_slot_that_ends_late_does_not_hide…` |
| A time before 1970 or after 9999 in a catalogue's row made every listing with that row panic. PostgreSQL's integers have no checksum of ours | The fuzz target `catalogue_rows`, at its 160th input | The nearest date is shown. `a_time_that_no_date_has…` |
| **A node could cut verifiers off from an honest one,** by leading their handshakes to it until it closed their real connections | [Reading](third-review.md) | The caller checks the server's key before it shows its own. `a_dial_that_is_led_to_another_server…` |
| **A presigned URL for one version read the newest, and one for a part overwrote the file.** An overheard upload could be made a copy, and a stranger's form was buffered | [Reading](third-review.md) `s3s`, then boto3 against a real gateway | Whatever can be read in two ways is refused, and documents are rationed. `a_signature_opens_no_more_than_was_signed…` |
| A tenant that replaced a part during a completion left the gateway to pay for the rest | [Reading](third-review.md) | Parts are pinned. `a_completion_that_has_begun_cannot_be_robbed…` |
| One liar's junk was ordered faster than it could be executed, for ever | [Reading](third-review.md) | Votes wait for execution. `one_verifier_s_flood_is_ordered_no_faster…` |
| A liar that asked for one proof again and again made an honest node late for the others. One decode could be copied without end | [Reading](third-review.md), then timing it | Both are rationed. `a_liar_cannot_have_one_long_proof_sent…`, `one_decode_serves_any_number_of_small_reads…` |
| Empty items took 32 times their bytes to decode, empty calls were not counted, and a node could answer any read with 64 MiB | [Reading](third-review.md) | All are bounded. `a_stranger_s_million_empty_segments…`, `a_reply_of_a_million_absent_parts…`, `calls_that_carry_nothing_count…`, `one_key_has_few_connections…`, `a_node_cannot_fill_a_reader_s_memory…` |
| Names that never resolve held up every other look-up, and a liar could drag out a state sync | [Reading](third-review.md) | A thread for each link, and one turn for each peer. `a_name_is_looked_up_while_others_hang`, `a_liar_that_serves_one_part_at_a_time…` |
| Demands had no pace, so a payer with nodes of its own could fill the verifiers' links | Asking again how a demand could fault an honest node | Ten a second. `demands_are_fetched_ten_a_second…` |
| **A node could end a window neither proved nor faulty,** and unpaid, when verifiers' stalls kept its right proofs late | Holding the documents to the third promise. The simulation had reached it in 2 runs of 10,000, and no checker objected | Its verdict is [delayed](abstention.md#debts). `a_node_that_is_void_for_ever…`, `3_every_window_is_judged`, `ProvedOrFaulty` |
| **Verifiers whose links were full faulted honest nodes:** 58 verdicts of 228 on a capped link | [The first whole storm](proof-storm.md), and then [a link capped on purpose](full-link.md) | A queue that peers' pulses meet is the verifier's own stall. `verifiers_whose_links_fill_up_fault_nobody` |
| A gateway's spare sectors all came to wait for one slow node, and it opened no more while the other nodes stood idle | A queueing model, and then [five minutes on 12 VMs](scaling-out.md) | A spare must have room. `sectors_that_wait_for_one_crowded_node…` |
| The short appends of bulk were sealed alone and ahead of the rest, which then lagged and was sealed again | [The nodes' counters](scaling-out.md) with 48 of them | They ask for lanes. `short_appends_that_ask_for_lanes…` |
| Padding overloaded 8 cores at 250 uploads a minute | Plotting latency against load | [The linger goes by the cores](linger.md#on-few-cores). `it_grows_when_cores_are_short…` |
| With a smaller reserve, repair missed its stated time on a crowded machine | [The independent check](final-check.md#ee7f287-fails-the-stated-time) | The reserve is as it was. `5_rebuilt_and_converged`, on `rig` |
| **With every node erased, `audit` passed, `status` had no warning and `put` skipped the file** | An independent check that went beyond the assumptions | Proofs [have dates](fresh-evidence.md). `with_every_node_gone_every_command_says…` |
| **A gateway could renew a file as zeros, and `audit --read` approved** | The same check, with a patched gateway | [The bytes are checked](fresh-evidence.md#a-checksum-in-a-receipt-is-the-gateways-word) against the lab's own receipt. `zeros_under_the_files_checksum…` |
| **A tail that was lost before it was sealed got a sealed certificate after repair,** and seven other ways to cheat on tails | [An independent check](attacking-tails.md), reading as each party would | That page lists each fix and its test |
| Without AVX-512, the standard run was refused a quarter of its uploads | Comparing the two write paths on another processor | [The ration counts only the work that is left](seal-ration.md). `capacity_comes_back…` |
| After a pause of the verifiers, nodes took a seal that had passed for a late check, and refused uploads | `verifiers_that_are_paused_in_turn…`, in about one run of four | The ledger lists such a segment as sealed |
| A last holder that always said it was busy held each repair for up to 50 s, and those filled every node's places | `chaos --windows 10 --seed 510005` | A repairer waits no longer for a busy holder than for one that refuses. That seed and three others then took 81 to 105 s, of 240 |
| A repair's hedge got no fee if the old node had come back | Seed 3000105 of the simulation | [It inherits the first attempt's terms](outages.md#what-went-wrong), and CI runs that seed |
| **An outage of the verifiers that fell between two slots failed a seal's first challenge, and faulted an honest node** | Seed 5005879 of the simulation | [A roll call](tails-in-the-ledger.md#an-outage-between-two-slots). `an_outage_that_falls_between_two_slots…` |
| On a profile with a short window, stalling an append moved a seal's deadline past one window | Seed 6029775 of the simulation | [Segments are completed sooner there](tails-in-the-ledger.md#two-more-seeds-of-30000). `stalling_an_append_gains_no_time_to_seal_where…` |
| A verifier that restarted waited for a round's cutoff all over again, so a node's miss became a fault two windows later | Seed 6005531 of the simulation | [It follows f+1 cutoffs](tails-in-the-ledger.md#two-more-seeds-of-30000). `a_restart_begins_the_wait…` |
