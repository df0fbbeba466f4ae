# The check of the promises

These are independent runs of [the check](../docs/reference/check.md), by someone who wrote none of the fixes. They are no outside audit. [The list](../docs/reference/promise-list.md) has the result for each promise.

- **At ae98fd4 the whole set held:** all 50 runs that it then had, with `--seed 73887300`, in 69 minutes on 12 cores. All 23 wrong answers that were planted in a history were caught.
- **At 1b61b14, 27 of the set's 54 runs were made, and held,** with `--seed 63643900`. They were chosen for the changes in between: to leases, roll calls, restores, data roots and the gateway's memory. There was no time for the rest.
- **At 6f06f79 the whole set ran: 46 runs held, and [8 broke](#what-broke-at-6f06f79),** with `--seed 19635900`, in 70 minutes on 10 cores. None lost a file or gave wrong or stale bytes. All 23 planted answers were caught.
- **At 5fb1790, 13 runs were made: 12 held, and one broke.** They were the five that `/_ready` had broken, and those about restores, halts and races.
  With `--postgres`, `cuts` (seed 50417011), `twins --gateways 1` (50417018), `disks` (50417027) and `cache` (50417032) held, the first three on a build without release optimisations.
  So did `restore` (50417044), `orphans` (50417045), `bereft` (50417050), `races` (50417038), `halt` (50417022), `handover` (50417030), `incomplete` (50417036) and `names` (50417002).
  In `uploads --postgres` (50417013), four nodes [sealed late](bug-busy-node-seals-late.md) in one window, while the machine was heavily overloaded.
- **At a70166e the whole set ran: 53 runs held, and [one broke](#the-run-at-a70166e),** with `--seed 64684300`, in 74 minutes on 10 cores. None lost a file or gave wrong or stale bytes. All 23 planted answers were caught.
  [Seven scenarios](#scenarios-with-cheaters-and-pay) were added, and held.
- **At edbb896 and aac0041 the set ran once, split between the two: 59 runs held, and [two broke](#the-runs-at-edbb896-and-aac0041).** None lost a file or gave wrong or stale bytes. All 23 planted answers were caught.
- **At 463e9318, 52 of the 61 runs were made: 49 held, and [three broke](#the-run-at-463e9318),** with `--seed 82014700`. None lost a file or gave wrong or stale bytes. All 23 planted answers were caught.
- **At a6a611ba the whole set ran: 59 runs held, and two broke,** with `--seed 9646200`. In `eclipses` (3 verdicts of 786) and `absence` (2 of 688), unharmed nodes went unpaid for [late seals](bug-busy-node-seals-late.md). None lost a file or gave wrong or stale bytes. All 23 planted answers were caught.
  The changed `disks --postgres` also held with seed 82014727, which had shown its race.
- **One change before release 0.1 was not checked.** It undid [a rule for whose receipts an audit counts](bug-audit-left-out-a-second-key.md), in the command line alone.
- **At e2e2317d, 44 runs were made, of 39 of the set's 73: 41 held, and [three broke](#the-run-at-e2e2317d).** Two of those lost acknowledged writes.
- **Up to 17cb07ec, [part of the set ran](#the-runs-up-to-17cb07ec), and held,** including those three scenarios.

In the first two, builds and tests were using the same disk throughout. The scripts were first compared with those that found the bugs at f3a18aa, and no checker, limit or fault had been loosened.

One promise is narrower at 1b61b14, in a way that no scenario shows. [Reads now stop](bug-liar-confirms-a-lost-lease.md#the-cost) once the ledger has been halted for 300 slots, and `halt` lasts for about 200.

## The latest runs

A model that wrote none of the product ran these, each with a new seed. **69 runs held, and five did not.** None showed a wrong byte, a lost or revived file, a stale answer or a contradicted receipt.
The binaries were an optimised test build, and the data was on a RAM disk. Up to two runs shared each core, with builds beside them. **The whole set did not run on any one commit,** and nothing ran on the changes after 0bf26afe, which include e8ec8192's to the planner.

| commit | runs that held, with their seeds |
|---|---|
| 4bdddc84 | `absence` (773561377), `bereft` (830407042), `blackout` (400947025), `botched` (303540042), `buckets` (529017046), `bulk` (350275211), `cache` (861901902), `chills` (825702075), `clone` (302218298), `collude` (917539320), `dark` (117667983), `doubts` (536376953), `duplicates` (783404962), `eclipses` (80506952), `encryption` (382015328), `flaps` (717781838), `folders` (264624510), `forgers` (80506954), `future` (670543255), `gaps` (838994548), `handover` (535006421), `hostile` (80506951), `impostor` (810375618), `incomplete` (511677593), `index` (717503012), `keys` (962383419), `leaks` (315614777), `leeway` (600256624), `locks` (80506990), `narrow` (579967247), `orphans` (365721658), `production` (20212353), `pruned` (310821807), `relapse` (984452547), `renewal` (635773167), `reseal` (886851303), `restarts` (324682632), `scar` (445540762), `settings` (893370207), `shards` (394378724), `shorthanded --postgres` (298845411), `soak` (740629193), `tenants` (80506941), `term` (702219962), `trickle` (518541405), `twins` (961538941), `unconfirmed` (252632257), `unconfirmed` (409703414), `uploads --postgres` (481867436) |
| c1bb1a05 | `amnesia` (169459127), `cuts` (940048986), `disks` (290978891), `halt` (678679459), `liars` (124972670), `locks` (439169718), `marking` (913805321) |
| 0bf26afe | `botched` (157869792), `encryption` (313970193), `future` (594870489), `index` (747423456), `leeway` (436016092), `restore` (675629615), `returns` (384993305), `settings` (528081483), `signers` (428975152), `smudges` (858766522), `snobs` (586181819), `trickle` (845437762), `wages` (511308082) |

Not run: `ahead`, `blink`, `fork`, `inflight`, `journals`, `masked`, `mayhem`, `names`, `newcomers`, `races`, `regions`, `reopen`, `repair`, `replay`, `rollback`, `rolling`, `safeguards`. Nor were the planted wrong answers.
At 0bf26afe, `cheat short --brief` held: cheaters failed 18 of 18 windows, and honest nodes none of 12. One run of `chaos` (seed 771204) was stopped for want of time, with no result.

| result | promises |
|---|---|
| held, last at 4bdddc84, in whole or in part | P7, P14, P15, P16, P17, P30, P36, P38, P40, P41, P48, P51, P58, P62, P71, P72, P73, P74, P76, P78, P81, P83, P85, P87, P88, P91, P93, P102, P103, P104, P105, P107, P109, P110, P112, P114, P120, P124, P125, P126 |
| held, last at c1bb1a05, in whole or in part | P8, P11, P12, P13, P18, P25, P27, P33, P39, P44, P45, P55, P59, P61, P65, P92, P99, P121, P122 |
| held, last at 0bf26afe, in whole or in part | P5, P6, P10, P19, P22, P23, P24, P29, P35, P37, P42, P53, P56, P60, P66, P68, P69, P70, P75, P77, P79, P82, P98, P100, P101, P108, P111, P123 |
| **broken in a run** | P4, P28, P57 and P116 at 4bdddc84, and P46 at c1bb1a05 |
| **broken by a limit** that the list names, and by none of these runs | P2, P3, P9, P26, P32, P43, P47, P49, P50, P54, P90, P95. P1 falls with P46. P26 and P95 were not checked |
| not checked in these runs | P20, P21, P31, P34, P52, P63, P64, P67, P80, P84, P86, P89, P94, P96, P97, P106, P113, P115, P117, P118, P119, P127, P128, P129, P130 |

| run that did not hold | what happened |
|---|---|
| 4bdddc84: `signers` (80506982) | The open bug again, on a quiet machine: 12 files gave errors for 150 s, until the node returned. The run that held at 0bf26afe does not undo this |
| 4bdddc84: `relayed` (700047491) | In the first of three cuts of 6 s, no new upload was saved until the cut ended. The gateway logged that four nodes did not mask a batch. **The cause was not found.** Our guess is that a node must ask the ledger about a new lane, which the gateway does not relay |
| 4bdddc84: `frozen` (459673905) | Three calls for a sealed receipt had no answer in the harness's 30 s. They fell in a time when `status` counted every sector as under-replicated, which ended as the second window after the freeze closed. That fits [the wait for fresh proofs](../docs/reference/health.md). No verdict failed. The scenario is unchanged, so it can fail so again |
| c1bb1a05: `cheat` (365624858) | **An unharmed node sealed late,** in one of 294 verdicts, with windows of 5 s and cores that were 4% idle. The cheaters failed all 72 of their windows |
| 4bdddc84: a draft (255765941) | One verifier lied in five ways, and the catalogue was lost during each. No upload resumed within 60 s, and the last reads were refused. The liar answers no question about leases, so each rebuild began [a leeway's wait](../docs/operations/gateways.md#leeway) anew. The draft so tested that limit instead of the lies, and was not kept |

**Are late seals only crowding?** That is still not shown. The six scenarios that had them all held, but one other had one. We did find that the harness starts each run and each devnet in a new session.
Where Linux schedules by session, that drops any priority that was given to the check's session. From the eighth run on, we set it on each devnet too.

Six scenarios are new: `unconfirmed`, `doubts`, `leeway`, `trickle`, `restarts` and `duplicates`. Nobody else has read them, and none has been seen to fail on a faulty build. The run of `unconfirmed` with seed 409703414 was of a draft that read only metrics.

The changes to existing tests up to e8ec8192 were read too. All are as strict, except that [one planted bug](bug-planted-bugs-missed.md) became easier to catch, and that one test now waits for `status` to count a file, which was never promised at once.

## The runs on lanes

A model that wrote none of the code read the lanes against their rules, and then ran the check, with 13 new scenarios. **101 runs held, and 26 did not.** None showed a wrong byte, a lost or revived file, a stale answer or a contradicted receipt.
The binaries were an optimised test build. The runs shared their cores and disk with builds and other tests, at load averages of 90 to 1,300 on 32 cores, so most saved only a few files a second. Each run had a new seed.

| commit | runs that held, with their seeds |
|---|---|
| c6a24752 | `absence` (19505487), `amnesia` (183875795), `bereft` (307310915), `blink` (590500095), `bulk` (563707290), `clone` (614584733), `cuts` (713782385), `dark` (331650447), `disks` (826693887), `flaps` (37829699), `fork` (988635739), `frozen` (790707530), `future` (553361843), `halt` (1030113336), `handover` (49823815), `incomplete` (966668077), `inflight` (341121526), `liars` (717060045), `marking` (115020612), `masked` (860984087), `mayhem` (319352706), `names` (995270518), `narrow` (1050196686), `orphans` (549549171), `races` (952485961), `regions` (889882162), `relapse` (535298742), `relayed` (44384674), `renewal` (293347761), `reopen` (680042860), `repair` (625503261), `replay` (943046100), `returns` (652303430), `rollback` (441249673), `scar` (562623596), `shards` (857834487), `shorthanded` (413116417), `smudges` (101590126), `snobs` (899312355), `term` (836837494), `twins` (775052659) |
| f8dfe317 | `blackout` (475645313), `botched` (131000570), `cheat` (425170100), `chills` (406232164), `collude` (1007198258), `forgers` (523107497), `index` (318813089), `journals` (944404776), `leaks` (717741573), `newcomers` (560501946), `pruned` (480973211), `reseal` (908674570), `restore` (717261633), `uploads --postgres` (396685831), `wages` (335747037) |
| d4ff1630 | `ahead` (863734300), `blink` (553896263), `buckets` (218686739), `bulk` (274890967), `cache` (111580613), `cuts` (120032993), `eclipses` (41417362), `encryption` (1061768617), `folders` (728310927), `fork` (312987722), `gaps` (862219669), `halt --postgres` (47835382), `hostile` (819795012), `impostor` (650108877), `inflight --verifiers 7` (70183401), `inflight` (118713061), `journals` (913461324), `keys` (694296318), `locks` (808157948), `mayhem` (109485549), `names --postgres` (810018990), `newcomers` (282718108), `regions` (163404616), `reopen` (640522327), `rolling` (32972671), `safeguards` (833383112), `settings` (237659497), `signers` (61948788), `tenants` (747359111) |
| e979fef9 | `blink` (718214855), `bulk` (904228484), `encryption` (459270827), `inflight` (513623059), `keys` (398618633), `names` (699384165), `newcomers` (354161097), `races --postgres` (919273912), `regions` (849622328), `reopen` (322366223), `replay` (299244858), `returns` (785962104), `rolling` (833118108), `smudges` (508858827), `smudges` (610686354), `snobs` (193992013) |

A promise was last checked on the last commit that lists one of its scenarios. These held on none of them: `production`, `soak`. So P62 was not checked, and nor were the promises that the list marks "once".

| run that did not hold | what happened | since |
|---|---|---|
| c6a24752: `newcomers` (122927013) | Two of five handovers stopped all uploads until the dead newcomer returned. A held handover discarded the deciding dealer's log, yet no lane could open | fixed |
| c6a24752: `signers` (524431460, 608591187) | A rebuild could not certify 12 acknowledged files until a dead node returned. The first run killed a signer, so it also waited out a leeway, as release 0.1 did twice. The signer now loses its journal instead | partly fixed |
| e979fef9: `signers` (423636508) | **The same, for 150 s, until the node returned.** No holder gave a certificate, probably because the journal was lost within about a second of the receipts. With two operators up, the batch could not be saved again or sealed either | **open** |
| c6a24752: `journals` (316338905) | With two journals lost, no takeover finished | [fixed](stranded-lanes.md) |
| c6a24752: `rolling` (136777761) | Release 0.1's gateways cannot save once the rules change, although the guide said that uploads resume | The guide now says so. **The scenario asks less:** those gateways need only read |
| c6a24752: `uploads --postgres` (961326706), `eclipses` (206166983). f8dfe317: `hostile` (994320833). d4ff1630: `bulk` (461524222), `tenants` (338980801). e979fef9: `locks` (210021665) | **In each, an unharmed node sealed late, and failed one window.** In the last, two did, while windows were nearly on time | **The cause was not found.** Starved cores are a known limit, and the likeliest. We guessed that nodes idle for too long before a seal, but the queue caps that wait. Later runs that held do not undo these |
| c6a24752: `gaps` (542146785), `blackout` (929706049), `chills` (856087578), `hostile` (306710530), `production` (337253400). d4ff1630: `folders` (693993771), `locks` (956338960) | Time limits ran out, or proofs were stale, at loads over 750. In the first three a 10 s window took over a minute | no change |
| e979fef9: `production` (929883651), `forgers` (544365655) | Neither got to its checks. The first had too few pads after five minutes. In the second, the lying verifier did not listen within 60 s | not diagnosed |
| c6a24752: `forgers` (610017118) | It looked for a log line that went with ordered appends | It reads the gateway's log, and again requires a false batch to forfeit |
| c6a24752: `wages` (613118987) | One sum was 270 credits short, and the next was whole. We take it that rent was paid between two of its reads | It reads every balance twice |
| c6a24752: `ahead` (804231546), `folders` (428304045). d4ff1630: `ahead` (1061741387) | The new scenarios were wrong. `audit` rightly fails while the whole network's proofs are stale, and a `get` that fails may leave an extra file | corrected |

Reading found four more faults, all since fixed, and none shown by a run. `renew` could say that a new file's term was over. A duplicate of a file's second copy could outlive its tombstone.
A node could freeze each lane after one batch, and be paid for the segment without blame. An owner could hold a node's sealing quota with one page.

The tests that lanes changed were read too, apart from two rewritten fixtures. Two tests of false batches could pass with no batch sent, and the planner's bounds on the p99 had gained half a second of slack. Both were tightened. No test requires a masked certificate after a handover, since the sealed one will do.
A second model read the changes to four scenarios. It found `halt` stricter, `wages` as strict, `rolling` weaker, and `forgers` weaker for the shirker and the hider, which now need only the gateway's suspicion. Of the new ones, only `newcomers`, `signers` and `journals` have been seen to fail on a faulty build.

## The runs up to 17cb07ec

These followed the changes to witnesses, leases, masked copies, large files and overload. **36 runs held,** on three commits, of which only the last has all those changes. The binaries were an optimised test build, and the data was on a RAM disk.
Two runs shared each set of four cores with other work, at load averages of 125 to over 680. No finished run was repeated. One of `term` (seed 1536823) was stopped for want of time. All 23 planted answers were caught.

| commit | runs that held, with their seeds | promises last checked there, in whole or in part |
|---|---|---|
| 87a05428 | `blink` (6297905), `bulk` (6804547), `clone` (6761377), `cuts --postgres` (3477315), `eclipses` (700001), `forgers` (6284869), `halt --postgres` (2140148), `handover` (5679957), `masked` (3577835), `names --postgres` (6540822), `shorthanded --postgres` (3656102), `smudges` (3307734), `twins --postgres --gateways 1` (8451946) | P28, P32 to P34, P65 |
| fe7ab26e | `bulk` (4989468), `clone` (6638052), `cuts --postgres` (1557052), `names --postgres` (8947248), `rolling --postgres` (3251063), `twins` (9324099) | P21, P39, P41, P43, P47, P57, P58, P92, P95, P96 |
| 17cb07ec | `absence` (6492495), `blink` (6546177), `bulk` (6230718), `cache` (8788370), `eclipses` (7777992), `forgers` (8300224), `fork` (6547946), `races --postgres` (4394094), `reopen` (6692797), `replay` (1781576), `safeguards` (9153179), `shorthanded --postgres` (5469083), `smudges` (8288241), `tenants` (3902681), `uploads` (7311944), `wages` (3006776), `wages` (3824811) | P1 to P19, P22 to P25, P27, P29, P30, P37, P40, P42, P46, P53, P54, P56, P60, P61, P70, P74, P75, P77 to P79, P81 to P83, P87 to P91, P94, P97, P99, P101, P102, P106, P107, P109, P110 |

**Not checked:** P20, P26, P31, P35, P36, P38, P44, P45, P48 to P52, P55, P59, P62 to P64, P66 to P69, P71 to P73, P76, P80, P84 to P86, P93, P98, P100, P103 to P105, P108, P111 to P114. These scenarios were not run: `amnesia`, `bereft`, `blackout`, `botched`, `buckets`, `cheat`, `chills`, `collude`, `dark`, `disks`, `flaps`, `frozen`, `gaps`, `hostile`, `impostor`, `incomplete`, `index`, `leaks`, `liars`, `marking`, `mayhem`, `narrow`, `orphans`, `production`, `pruned`, `relapse`, `renewal`, `repair`, `reseal`, `restore`, `returns`, `rollback`, `scar`, `settings`, `snobs`, `soak`, `term`.

- `blink` noticed all six of its rollbacks in both runs. `eclipses` held at seed 700001, which had broken before [the fix for needless doubts](bug-needless-doubts.md).
- **P32 is still broken.** In `halt --postgres`, gateways that restarted during the halt served none of 1,948 reads. The scenario only notes that. [The argument about long halts](bug-long-halt-stops-reads.md) is sound, but covers neither this case nor that of a standby.
- **P7 had a hole, found by reading.** If the lease was not confirmed in time, a write's 500, which means "perhaps saved", became a 503, which means "never saved". 6833aba1 fixes it. No run showed it.

### What changed in the scenarios

`forgers` required that a batch with false pages be in no certificate, and cost collateral. [Sampling](sampled-masked-copies.md) gives neither. A wholly false, missing or hidden batch must still be in no certificate, and an honest verifier must have seen it fail.
The partly false one moved to `smudges`, where a slot must fault it after a receipt. That shows one catch, and not a rate. `shorthanded`, `clone` and `bulk` are new. The first try of `clone` stopped at a missing folder in the harness, before any takeover, and its seed was run again.
Nobody else has reviewed these changes, and none of the new scenarios has been seen to fail on a faulty build.

### Tests that changed since cce9cfd9

They were reviewed by reading, up to 17cb07ec. Those of rollbacks are stricter. The lying verifier now repeats its votes, which weakens no assertion: with another verifier dead, no progress was promised. These ask for less:

| change | what it no longer asks |
|---|---|
| [More time to commit a seal](bug-no-time-to-commit.md) | The bug was real, but the cure is a longer limit. The least time to seal goes from 2 slots to 9 in `absence`, from 2 to 7 in `eclipses`, and from 3 to 8 in most network tests. So their passing does not show that nodes seal sooner. `rig` and `production` are unchanged |
| The cheaters' tests, with sampling | That a false batch forfeits collateral, or that one false page keeps a batch out of a certificate. The new test of false pages waits for one catch, so it bounds no rate |
| `a_liar_gets_no_fake_batch_saved_and_only_its_maker_forfeits` | That the liar has lied about that very batch |
| `a_rotten_pad_that_masks_a_batch_is_sealed_again_and_costs_at_most_its_openings` | That a lent pad's rot faults nobody |
| `reads_outlast_a_halt_by_the_leeway_and_are_then_refused_until_it_ends` | That reads outlast any halt, which was expected to fail |
| `sending_a_batch_again_costs_no_write_unless_it_needs_mending` | That this holds for a segment's first batch |

## The run at e2e2317d

This is the first check of recovery without rollback, and of upgrades from release 0.1. The binaries were an optimised test build. Each run had cores of its own, out of 24, and its data on a RAM disk. There were 20 minutes, so the scenarios nearest to the changes went first. `eclipses` ran with six seeds, and no run was repeated. A build and two trials shared the cores for the last three minutes.

- **P74, P29 and P3 broke in `eclipses`** (seed 112950152). One sector was dark for a term and a quarter, so files passed their paid time. The catalogue was lost a second after it had become complete again.
  The rebuild [doubted those files](bug-tombstone-ended-unseen.md), and did not renew them. Half a term later all 11 live files gave 404, although every node was up and the lab had credit. That bug was new in this release.
  99a641d4 keeps the sectors of doubted files. A shortened trial of those steps lost all four of its files at e2e2317d. At 99a641d4 it lost none, but there the rebuild doubted nothing, so it did not test the fix. `eclipses` has not been run since, and would still fail on a doubted file, which gives 503 by name.
- **P90 broke in `blink`** (seed 112950068). Five of six rollbacks by half a second went unnoticed, since the witnesses' marks lag behind receipts. After the next rebuild, 15 of 1,186 versions were gone, 13 of them acknowledged puts and deletes. Clients got 404s and older versions. It is an open bug.
- **P46 broke in `absence`** (seed 112950014). Two unharmed nodes went unpaid in one window of 2 s, for late seals. The other 661 such verdicts were passes. No run of `eclipses` had a late seal, but six runs are not the ten that were wanted.

These held: `amnesia` (112950020), `bereft` (112950050), `botched` (112950058), `dark` (112950048), `disks` (112950026), `eclipses` (112950052), `eclipses` (112950252), `eclipses` (112950352), `eclipses` (112950452), `eclipses` (112950552), `flaps` (112950034), `forgers` (112950054), `fork` (112950067), `impostor` (112950059), `index` (112950047), `masked` (112950015), `mayhem` (112950008), `names` (112950002), `names --postgres` (112950003), `orphans` (112950045), `pruned` (112950063), `races` (112950038), `races --postgres` (112950039), `relapse` (112950066), `renewal` (112950029), `reopen` (112950069), `reopen --postgres` (112950070), `repair` (112950001), `replay` (112950061), `replay --postgres` (112950062), `restore` (112950044), `returns` (112950046), `rollback` (112950064), `rolling` (112950071), `rolling --postgres` (112950072), `safeguards` (112950040), `scar` (112950037), `settings` (112950042), `snobs` (112950056), `term` (112950028), `wages` (112950060).

No commit after e2e2317d has been checked. Those change the seal queue's ration and what a rebuild doubts.

These were not run: `soak`, `frozen`, `collude`, `gaps`, `gaps --postgres`, `mayhem --postgres`, `cuts`, `cuts --postgres`, `uploads`, `uploads --postgres`, `marking`, `twins`, `twins --postgres --gateways 1`, `chills`, `amnesia --verifiers 7`, `halt`, `halt --postgres`, `buckets`, `buckets --postgres`, `disks --postgres`, `handover`, `cache`, `cache --postgres`, `blackout`, `cheat`, `incomplete`, `tenants`, `reseal`, `narrow`, `hostile`, `production`, `liars`, `leaks`, `rollback --postgres`. Nor were `cheat`, `chaos`, `sim` and `plant` of `tools/`. All 23 planted answers were caught.

### Earlier runs of the new scenarios

These were at f26037a0, on an overloaded machine, while the scenarios were being written.

- `replay` (795700), `pruned` (172941), `rollback` (821848), `relapse` (973057), `blink` (427874), `reopen` (277079), `rolling` (924930, and 107065 with PostgreSQL), `bereft` (214466) and `amnesia` (33178) held.
- **`fork` broke** (seeds 232063 and 322922). With no node up, the verifiers answered from the old ledger and signed a fork. They now wait for a node. The guide also lacked two steps of the way back: the marks of a fork that is longer than the true log, and the rebuild of a gateway that ran on it.
- **One reply from a node is enough for them, which a single trial broke** (seed 921539). The verifiers, the gateway and three of eight nodes came back from snapshots, and the other nodes a minute later. The gateway acknowledged 183 writes on the fork, which the way back discards.
- The first drafts of `fork` (470133, which held) and `blink` (36340, which was stopped) waited for fixed times, and on a stalled disk those ended before the verifiers had started. Both now wait for the ledger, and `fork` takes its snapshots in a quiet moment. Nobody else has reviewed these changes.

### What changed in the old scenarios

No checker in `history.py` changed. `restore`, `orphans` and `bereft` now destroy every checkpoint, record windows and verdicts, and compare balances. `amnesia`, `disks` and `mayhem` harm a verifier's log and local backup as well as its `data_dir`.
`soak` takes backups, since blocks are deleted only behind one. A delete that names a version must now be refused.

### Tests that changed since release 0.1

The changes to existing tests were reviewed by reading, up to 99a641d4. Four fault tests still emptied only `data_dir`, and `chaos` had lost its wait for deletions after a restore. All five were put right. Two tests that were replaced as wrong, of a verifier's uplink and of a miss during a stall, are as strict as before. These ask for less:

| test | what it no longer asks |
|---|---|
| `a_repair_that_the_migration_left_in_doubt_is_not_named` | It sets the doubt directly, so nothing tests that the migration finds it |
| the ledger's random histories | That an unfinished repair stays listed as a source. They require that it is not released, and offers have only worked examples |
| `failed_attempts_neither_pile_up_nor_push_out_the_last_copy` | Its later attempts offer nothing, so they cannot pile up |
| `a_verifiers_history_levels_off_and_what_is_pruned_is_not_missed` | It prunes by `max_log_mb`, and not by `keep_blocks` |
| `the_first_batches_of_a_segment_are_repaired_from_a_last_survivor_without_any_catalogue` | It needs a gateway's rebuild, and a disk that has the batches' certificates |
| `a_rival_that_was_known_takes_over_while_a_verifier_still_confirms_the_old_lease` | That a real verifier gives the old confirmation. A stand-in repeats it, and the gateway is held to the same |
| those of redemption, and of the seal queue's slack | The rules changed: only a forgery forfeits at once, and readers give way later |

## The run at 463e9318

Each run had cores of its own, and its data on a RAM disk. But for the first ten minutes a build shared those cores, so it overlapped 11 runs, among them `repair` and `disks --postgres`.
There was no time for `soak`, `production`, `frozen`, `collude`, `chills`, `cheat`, `hostile` or either run of `cache`. No run was repeated.

- **P46 broke in `eclipses`** (seed 82014752), after the build had ended. Before any harm, three nodes failed one window of 2 s for late seals. The other 634 such verdicts were passes. That is [the open bug](bug-busy-node-seals-late.md).
- **P22 broke in `repair`** (seed 82014701), before any harm. Eleven of its first 12 puts got no answer in 120 s. The gateway rightly went on saving seven of them, and bytes were still masked 240 s later. They were then sealed, and all the rest held.
  One seal took 7.2 s on that machine, so each node lent one pad at a time. With no build running, the same puts were sealed at 0.36 segments a second, and at 0.35 by aac0041. So the scenario is near its limit on such a machine.
- **P55 broke in `disks --postgres`** (seed 82014727), by a race in the scenario. A verifier with an old `secrets_dir` answered after 1.1 s, another was paused at once, and no upload succeeded until that one went on, 60 s later.
  The first had to [stay silent](never-vote-twice.md) until the other three had passed the votes that it had forgotten, and they had had only 0.6 s. So the step made two faults among four verifiers. Nobody voted twice.

**That step was changed, in `disks` and `amnesia`** (fb6597d5). A verifier with old votes must now log that it votes, within the same time in which it must answer, and only then is another paused.
Someone who did not write the change read it, and accepted it. It is laxer in one way: that verifier may begin to vote while all the others are up. The old step asked for more than P57 promises.

## The runs at edbb896 and aac0041

28 runs were made at edbb896, and the others at aac0041. [The table](#every-run) has each seed. They took about an hour on 10 to 17 cores, and their data was on a disk that builds were using too.
To fit the time, 15 light runs shared the cores of the others. No run was repeated. The second checker and the short scripts were not run.

- **P16 and P1 broke in `names`,** at aac0041 (seed 37341702). Six of eight nodes were killed, with their disks intact. Three seconds later a completion got 400 `InvalidPart` for a part that had been acknowledged and saved early.
  The gateway took a part whose holders were all faulty for a lost one. That was a new bug, which came with [an earlier fix](bug-lost-part-never-asked-for.md); that page says what became of it.
  A short script repeats it. At aac0041 it got the 400, and then 200 once the nodes were back. At a70166e it got 503, and then 200.
- **P46 broke in `absence`,** at edbb896 (seed 19051314). One unharmed node went unpaid for one replica in one window of 2 s, for a late seal. The other 663 such verdicts were passes.
  Four nodes had just restarted on the run's two cores. In those seconds the node took 2 s over repairs of four segments, which had taken it 0.4 s before, and two others logged that a seal took over a quarter of a window.
  So the cores were short, as in [the open bug](bug-busy-node-seals-late.md). The logs do not time the late seal itself.

**`masked` had a race of its own.** It sent a put as soon as a read-only gateway's port listened, and wanted `GatewayReadOnly`. Until the catalogue is open, the gateway rightly answers 503. Another tester's run met that (seed 101256).
It now waits, within the same 60 s, until `/_ready` no longer answers 503, and then sends the same one put.

Changes to existing tests were reviewed too, by reading, and none was found to be less strict about a promise. Among them were [a shorter wait for a refusal](bug-refused-write-after-a-restore.md),
a test that had expected [a certificate over a placeholder](bug-sampled-repair-certified.md), and the random histories' notion of a leftover after a restore.

## The run at a70166e

The runs recorded about 99,000 acknowledged writes and 278,000 successful reads. Their data was on a RAM disk. To fit the time, 18 light runs and the trials below shared the cores of the others.

- **P85 broke in `hostile`,** as it had at 6f06f79. While the stranger left its replies unread, 38 of 96 requests got 503. The other six attacks failed none. [It has been fixed since](bug-stranger-on-busy-cores.md).
- **`production` ran twice, with the same seed.** At first other runs shared its four cores, so it saved only 20 of the 50 files that it demands, and stopped. That record broke nothing. With those cores to itself it finished, and held.

[The second checker](#what-the-checkers-let-through) judged all 54 records, and found only what the set excuses:

- **P46.** Nodes that were cut off from the verifiers through no fault of theirs failed 88 of 120 verdicts in `flaps`, and 19 of 443 in the two runs of `cuts`.
- **P32.** In `halt --postgres`, gateways that had restarted in the halt served none of 1,953 reads.

[The short scripts](#promises-that-no-scenario-reaches) were run again too.

| | result |
|---|---|
| P32 | **Broken,** as the known issues say: reads stopped after 315 slots of a halt |
| P53 | **Broken,** as the known issues say: a restore withdrew 12 of 24 verdicts, and three were then reversed |
| P21 | held. With two verifiers dead, `/_ready` gave its last 200 after 5.8 s, and it gave none after a crash of PostgreSQL |
| P86 | held: all 4,116 answers have their line |
| P16, P20 | held, for 28 power cuts and 579 acknowledged writes |
| P39, P57 | held: the slowest upload elsewhere took 10 s, on busy cores |
| P18, P31, P52, P67, P74, P77, P79, P80, P82, P83, P84 | held. The script for P74 still asks for a warning before one is due |

Of the scripts that had shown the bugs of f3a18aa, 46 were run again, and 41 showed nothing. Three could not set their cases up: one lacked a library, and two rely on behaviour that the fixes changed.
One read a file as soon as a rebuild was ready after a restore, and got 503. When it was made to wait, it had the right bytes after 4.5 s. The last showed [a late seal](bug-busy-node-seals-late.md), on cores that it had to share.

### Scenarios with cheaters and pay

These check promises that the set had not reached. Verifiers, gateways and honest nodes are the shipped ones, and the cheaters are `rogue` and `turncoat` from `tools/cheat`. So they try only the tricks that those programs know.

| run | promises | at a70166e |
|---|---|---|
| `forgers` | P6, P25 | held, seed 606: no certificate vouched for any of seven cheats, though a verifier voted for each |
| `liars` | P27, P45 | held, seed 603: eight tricks failed all 32 verdicts, and 2,556 reads were exact |
| `snobs` | P24, P35 | held, seed 605: 63 reads came through the verifiers, and nodes that then served nobody were marked |
| `leaks` | P51 | held, seed 604: the node passed none of five windows |
| `botched` | P68 | held, seed 602: the forger forfeited and earned nothing, and the next repairer alone gave every file |
| `impostor` | P36 | held, seed 601: ten lies, each told to five commands |
| `wages` | P79 | held, seed 607: every node's pay in five windows, and the sum of all credit, were exact |

The first drafts of three failed, and each was changed and run again with its seed. Nobody else has reviewed those changes.

- **`liars`** wanted a node that proves but does not serve to fail the first whole window, and 6 of 16 such verdicts were passes. Verifiers read from a node once a window, and then allow it time, so [the fault can fall in a later window](../docs/design/protocol.md#rounds).
  P45 states no time. The scenario now wants the mark within a window and 40 s, and no pass after that. With windows of 10 s the marks took 11 to 26 s.
- **`impostor`** wanted `renew` to fail when the gateway dropped the copy, but the file had only just been saved, and its receipt still had a whole term. It now lets the term run down first.
- **`forgers`** read the wrong metric to see that two cheats had been tried. It now reads the verifiers' logs.

## What broke at 6f06f79

The runs recorded about 90,000 acknowledged writes and 267,000 successful reads. Their data was on a RAM disk, so syncs cost nothing.
To fit the time, two to four of the cores were often given to two runs at once, so the deadlines were harder to meet than usual. No run was repeated.

- **P21, in `cuts`, `twins`, `uploads`, `disks` and `cache`, each with `--postgres`.** `/_ready` does not ask the catalogue, so it gives 200 for up to a beat after PostgreSQL has crashed.
  On a RAM disk the scenario empties the database within that time. It took the 200 for the end of the rebuild, and its listing and receipts got 503. So those five runs did not check their last rebuild.
  Asked just after a crash, `/_ready` gave 200 five times of five, and the next upload failed each time.
- **P85, in `hostile`.** While the stranger left its replies unread, 59 of 138 requests got 503. That attack alone, three times on three free cores, failed no request but slowed uploads to 4.8 s.
  With two busy loops on those cores it failed 40 of 122, and some in every attack.
- **P46, in `gaps --postgres` and `absence`.** In each, a node that was not being harmed went unpaid for one window, for a late seal. In `gaps` the cores were overloaded, and the node took 7 s over one repair.
  In `absence` a window is 2 s. Four nodes had just restarted on its two cores, and then two verifiers were paused for 0.5 s. No disk can have stalled, and 77 such pauses alone, of 0.5 to 5 s, faulted nobody. A lack of CPU is likely, but not shown.

### What the checkers let through

A second checker, which shares no code with `history.py`, judged the same 54 records. It orders each key's versions by real time alone, and not by the last listing.
It also compares ETags and listed sizes with the bytes sent, and wants a cause for each 404, each 409, and any other 4xx to a plain put or read. It caught the six wrong answers that were planted for it, and found none in the records.
The set does excuse three things that the promises do not:

- **P46.** Nodes that are cut off from the verifiers through no fault of theirs may fail. In `flaps` 88 of 128 such verdicts were failures, and in the two runs of `cuts` 12 of 378. That is [an open bug](limits-of-verdicts.md).
- **P32.** `halt` only notes what several gateways do when they restart in a halt. With `--postgres` they served none of 1,959 reads.
- **P53.** The scenarios that restore a backup record no verdicts.

### Promises that no scenario reaches

These were tried with short scripts on the same harness, which are not in the repository.

| | what was done | result |
|---|---|---|
| P21 | Two of four verifiers were killed | **Broken:** `/_ready` gave 200 for all of 72 s, while no upload was answered |
| P32 | Two verifiers were paused for 400 slots | **Broken,** by design: reads stopped after 313 |
| P53 | A node was dead for three windows after a backup, which was then restored | **Broken,** by design: 12 of 24 verdicts were withdrawn, and three were then reversed |
| P86 | Every answer was looked up in the access log, while gateways were killed and rebuilt | **Broken:** the 1,817 refusals by a gateway that was catching up have no line. The other 2,739 answers have |
| P16, P20 | 36 power cuts under load. Each process had its own ext4, which was shut down without flushing its journal | held, for 963 acknowledged writes |
| P18, P82 | A wrong secret, and 17 presigned URLs that were altered, expired, revoked or beyond their key's limits | held |
| P21 | SIGTERM with 12 writes in flight, three times | held |
| P31 | Bits were flipped in SQLite's three files, 14 times | held |
| P39, P57 | Each verifier and each of two gateways was killed, paused or cut off for 22 s | held: no upload elsewhere took over 1.1 s |
| P52 | Four profiles with too quick a seal or too long a deadline | all refused |
| P67, P77, P79 | After 27 harms and 23 repairs: regions and operators, the charges for 1,160 versions, and the sum of all credit | held, exactly |
| P74 | A lab had no credit until its grace period, and the gateway was killed | held. The script also asked for a warning before one was due, which was its own mistake |
| P80 | Maintenance, a return with the copies, and one without | held |
| P83, P84 | Readable files were searched for keys and plaintext. Each of a keyless receipt's 61 fields was altered | held. Only the stated end was accepted, which is the lab's word |

## The new scenarios

- **`hostile`** has a stranger flood three verifiers and two nodes in seven ways. At f3a18aa (seed 96957951) three of those made requests fail, and one put 441 MB in a log. In the run at ae98fd4, one flood lasted 175 s instead of 25, since its threads were slow to start. They now start together.
- **`eclipses`** renews files for five terms, while the holders of the latest writes go dark in turn. At f3a18aa (seed 96957952) four of nine keys gave 404 in the third term, and the run was stopped there.
- **`production`** has that profile's seal and deadlines, with 16 pads and windows of 15 minutes. Four nodes shared four cores, so only 116 of 416 writes were acknowledged, and 242 were refused. It checks answers, seals and a window's verdicts, and not capacity.
  A first draft had windows of five minutes and 8 pads. It broke nothing (ae98fd4, seed 7103), but saved only eight files, so the scenario now demands 50.
- **`bereft`** restores the ledger from a backup and loses the catalogue with it. At f3a18aa (seed 96957950) the 20 later files gave 404, and two deleted files were served.
  **Its first version also failed at 1b61b14, by a fault of its own.** It read as soon as `/_ready` answered, which promises only uploads, and got the marked 503s that [the fix](bug-restore-and-lost-catalogue.md) describes. The catalogue was complete 17 s later.
  It now reads every key throughout, allows only the right answer or a marked 503, and demands all right answers within 120 s. Someone else reviewed that change, and the same seed was run again. The run at f3a18aa was of the first version.

## What broke earlier

The set had run once before, spread over 32e9f96, caa10c6 and 605ddc3, with `--seed 27511600`. Of its 50 runs 11 broke. Thirteen ran again at 6682259, with `--seed 40446700`, and one broke.

- **`restore`, at 6682259** (seed 40446744). Just after the restart, 4 of the 20 files from after the backup gave errors. That was [fixed](bug-restored-gateway-could-not-read.md).
- **`absence`, at 32e9f96** (seed 27511614). Two unharmed nodes each failed one window of 2 s, just after writes had stalled for over a second. The reason was not recorded then.
  [Stalling the disk on purpose](slow-machines.md) gives the same symptom, with late seals as the reason. So that is the likely cause, and a disk that stalls for most of a window can do it again.
- **`disks --postgres`, at 32e9f96, by a fault of the scenario.** It restarts two gateways, waited only for the first, and read through the second 0.3 s before that was serving. It now waits for both, within the same 30 s.
- **`flaps`, `halt`, `orphans`, `races` (twice), `restore`, `safeguards`, `settings` and `tenants`** ran on builds that lacked the fixes for their known bugs, and showed those bugs.

`safeguards`, `tenants`, `settings`, `reseal`, `restore`, `orphans`, `returns`, `index`, `dark`, `narrow` and `uploads` each broke at f3a18aa, with seed 101.

## Every run

An empty cell means that the run was not made on that commit.

| run | at ae98fd4 | at 1b61b14 | at 6f06f79 | at a70166e | at edbb896 | at aac0041 | at 463e9318 | at a6a611ba |
|---|---|---|---|---|---|---|---|---|
| `absence` | held, seed 73887314 |  | **broken**, seed 19635914 | held, seed 64684314 | **broken**, seed 19051314 |  | held, seed 82014714 |  |
| `amnesia` | held, seed 73887320 | held, seed 63643920 | held, seed 19635920 | held, seed 64684320 |  | held, seed 37341720 | held, seed 82014720 |  |
| `amnesia --verifiers 7` | held, seed 73887321 |  | held, seed 19635921 | held, seed 64684321 |  | held, seed 37341721 | held, seed 82014721 |  |
| `bereft` |  | held, seed 63643950, once [corrected](#the-new-scenarios) | held, seed 19635950 | held, seed 64684350 | held, seed 19051350 |  | held, seed 82014750 | held, seed 9646250 |
| `blackout` | held, seed 73887333 | held, seed 63643933, twice | held, seed 19635933 | held, seed 64684333 |  | held, seed 37341733 | held, seed 82014733 | held, seed 9646233 |
| `botched` |  |  |  | held, seed 602 |  | held, seed 37341758 | held, seed 82014758 |  |
| `buckets` | held, seed 73887324 |  | held, seed 19635924 | held, seed 64684324 |  | held, seed 37341724 | held, seed 82014724 |  |
| `buckets --postgres` | held, seed 73887325 |  | held, seed 19635925 | held, seed 64684325 |  | held, seed 37341725 | held, seed 82014725 |  |
| `cache` | held, seed 73887331 |  | held, seed 19635931 | held, seed 64684331 |  | held, seed 37341731 |  | held, seed 9646231 |
| `cache --postgres` | held, seed 73887332 |  | **broken**, seed 19635932 | held, seed 64684332 |  | held, seed 37341732 |  | held, seed 9646232 |
| `cheat` | held, seed 73887335 |  | held, seed 19635935 | held, seed 64684335 |  | held, seed 37341735 |  | held, seed 9646235 |
| `chills` | held, seed 73887319 |  | held, seed 19635919 | held, seed 64684319 |  | held, seed 37341719 |  | held, seed 9646219 |
| `collude` | held, seed 73887305 |  | held, seed 19635905 | held, seed 64684305 | held, seed 37341705 |  |  | held, seed 9646205 |
| `cuts` | held, seed 73887310 | held, seed 63643910 | held, seed 19635910 | held, seed 64684310 |  | held, seed 37341710 | held, seed 82014710 |  |
| `cuts --postgres` | held, seed 73887311 | held, seed 63643911 | **broken**, seed 19635911 | held, seed 64684311 |  | held, seed 37341711 | held, seed 82014711 |  |
| `dark` | held, seed 73887348 |  | held, seed 19635948 | held, seed 64684348 | held, seed 19051348 |  | held, seed 82014748 |  |
| `disks` | held, seed 73887326 | held, seed 63643926 | held, seed 19635926 | held, seed 64684326 |  | held, seed 37341726 | held, seed 82014726 |  |
| `disks --postgres` | held, seed 73887327 | held, seed 63643927 | **broken**, seed 19635927 | held, seed 64684327 |  | held, seed 37341727 | **broken**, seed 82014727 | held, seed 9646227 |
| `eclipses` | held, seed 7102 |  | held, seed 19635952 | held, seed 64684352 |  | held, seed 37341752 | **broken**, seed 82014752 | **broken**, seed 9646252 |
| `flaps` | held, seed 73887334 | held, seed 63643934 | held, seed 19635934 | held, seed 64684334 | held, seed 19051334 |  | held, seed 82014734 |  |
| `forgers` |  |  |  | held, seed 606 | held, seed 19051354 |  | held, seed 82014754 |  |
| `frozen` | held, seed 73887304 |  | held, seed 19635904 | held, seed 64684304 | held, seed 37341704 |  |  | held, seed 9646204 |
| `gaps` | held, seed 73887306 |  | held, seed 19635906 | held, seed 64684306 | held, seed 19051306 |  | held, seed 82014706 |  |
| `gaps --postgres` | held, seed 73887307 |  | **broken**, seed 19635907 | held, seed 64684307 | held, seed 19051307 |  | held, seed 82014707 |  |
| `halt` | held, seed 73887322 | held, seed 63643922 | held, seed 19635922 | held, seed 64684322 | held, seed 19051322 |  | held, seed 82014722 |  |
| `halt --postgres` | held, seed 73887323 | held, seed 63643923 | held, seed 19635923 | held, seed 64684323 | held, seed 19051323 |  | held, seed 82014723 |  |
| `handover` | held, seed 73887330 | held, seed 63643930 | held, seed 19635930 | held, seed 64684330 | held, seed 19051330 |  | held, seed 82014730 |  |
| `hostile` | held, seed 7101 | held, seed 63643951 | **broken**, seed 19635951 | **broken**, seed 64684351 | held, seed 19051351 |  |  | held, seed 9646251 |
| `impostor` |  |  |  | held, seed 601 |  | held, seed 37341759 | held, seed 82014759 | held, seed 9646259 |
| `incomplete` | held, seed 73887336 | held, seed 63643936 | held, seed 19635936 | held, seed 64684336 | held, seed 19051336 |  | held, seed 82014736 |  |
| `index` | held, seed 73887347 | held, seed 63643947 | held, seed 19635947 | held, seed 64684347 | held, seed 19051347 |  | held, seed 82014747 |  |
| `leaks` |  |  |  | held, seed 604 |  | held, seed 37341757 | held, seed 82014757 |  |
| `liars` |  |  |  | held, seed 603 |  | held, seed 37341755 | held, seed 82014755 |  |
| `marking` | held, seed 73887316 |  | held, seed 19635916 | held, seed 64684316 |  | held, seed 37341716 | held, seed 82014716 |  |
| `masked` | held, seed 73887315 |  | held, seed 19635915 | held, seed 64684315 | held, seed 19051315 |  | held, seed 82014715 | held, seed 9646215 |
| `mayhem` | held, seed 73887308 | held, seed 63643908 | held, seed 19635908 | held, seed 64684308 |  | held, seed 37341708 | held, seed 82014708 |  |
| `mayhem --postgres` | held, seed 73887309 | held, seed 63643909 | held, seed 19635909 | held, seed 64684309 |  | held, seed 37341709 | held, seed 82014709 |  |
| `names` | held, seed 73887302 |  | held, seed 19635902 | held, seed 64684302 |  | **broken**, seed 37341702 | held, seed 82014702 | held, seed 9646202 |
| `names --postgres` | held, seed 73887303 |  | held, seed 19635903 | held, seed 64684303 |  | held, seed 37341703 | held, seed 82014703 |  |
| `narrow` | held, seed 73887349 |  | held, seed 19635949 | held, seed 64684349 | held, seed 19051349 |  | held, seed 82014749 |  |
| `orphans` | held, seed 73887345 | held, seed 63643945 | held, seed 19635945 | held, seed 64684345 | held, seed 19051345 |  | held, seed 82014745 | held, seed 9646245 |
| `production` | held, seed 74370353 |  | held, seed 19635953 | held, seed 64684353, [at the second try](#the-run-at-a70166e) | held, seed 5303153 |  |  |  |
| `races` | held, seed 73887338 | held, seed 63643938 | held, seed 19635938 | held, seed 64684338 | held, seed 19051338 |  | held, seed 82014738 |  |
| `races --postgres` | held, seed 73887339 | held, seed 63643939 | held, seed 19635939 | held, seed 64684339 | held, seed 19051339 |  | held, seed 82014739 | held, seed 9646239 |
| `renewal` | held, seed 73887329 |  | held, seed 19635929 | held, seed 64684329 |  | held, seed 37341729 | held, seed 82014729 |  |
| `repair` | held, seed 73887301 |  | held, seed 19635901 | held, seed 64684301 | held, seed 19051301 |  | **broken**, seed 82014701 | held, seed 9646201 |
| `reseal` | held, seed 73887343 |  | held, seed 19635943 | held, seed 64684343 |  | held, seed 37341743 | held, seed 82014743 |  |
| `restore` | held, seed 73887344 | held, seed 63643944 | held, seed 19635944 | held, seed 64684344 | held, seed 19051344 |  | held, seed 82014744 | held, seed 9646244 |
| `returns` | held, seed 73887346 | held, seed 63643946 | held, seed 19635946 | held, seed 64684346 | held, seed 19051346 |  | held, seed 82014746 | held, seed 9646246 |
| `safeguards` | held, seed 73887340 | held, seed 63643940 | held, seed 19635940 | held, seed 64684340 |  | held, seed 37341740 | held, seed 82014740 |  |
| `scar` | held, seed 73887337 | held, seed 63643937 | held, seed 19635937 | held, seed 64684337 | held, seed 19051337 |  | held, seed 82014737 |  |
| `settings` | held, seed 73887342 | held, seed 63643942 | held, seed 19635942 | held, seed 64684342 |  | held, seed 37341742 | held, seed 82014742 |  |
| `snobs` |  |  |  | held, seed 605 |  | held, seed 37341756 | held, seed 82014756 |  |
| `soak` | held, seed 73887300 |  | held, seed 19635900 | held, seed 64684300 | held, seed 5303100 |  |  |  |
| `tenants` | held, seed 73887341 | held, seed 63643941 | held, seed 19635941 | held, seed 64684341 |  | held, seed 37341741 | held, seed 82014741 |  |
| `term` | held, seed 73887328 |  | held, seed 19635928 | held, seed 64684328 |  | held, seed 37341728 | held, seed 82014728 |  |
| `twins` | held, seed 73887317 | held, seed 63643917 | held, seed 19635917 | held, seed 64684317 |  | held, seed 37341717 | held, seed 82014717 |  |
| `twins --postgres --gateways 1` | held, seed 73887318 | held, seed 63643918 | **broken**, seed 19635918 | held, seed 64684318 |  | held, seed 37341718 | held, seed 82014718 |  |
| `uploads` | held, seed 73887312 |  | held, seed 19635912 | held, seed 64684312 | held, seed 19051312 |  | held, seed 82014712 | held, seed 9646212 |
| `uploads --postgres` | held, seed 73887313 |  | **broken**, seed 19635913 | held, seed 64684313 | held, seed 19051313 |  | held, seed 82014713 | held, seed 9646213 |
| `wages` |  |  |  | held, seed 607 |  | held, seed 37341760 | held, seed 82014760 |  |

## The runs at aff6bc6d

41 of the 101 runs were made, with `--seed 41156700`, on a release build and cores of their own. 39 held: `names`, `absence`, `names --postgres`, `signers`, `soak`, `frozen`, `relayed`, `inflight`, `fork`, `blink`, `reopen`, `rolling`, `leeway`, `doubts`, `rollback`, `locks`, `mute`, `duplicates`, `incomplete`, `restarts`, `unconfirmed`, `forgers`, `encryption`, `keys`, `returns`, `orphans`, `bereft`, `eclipses`, `term`, `renewal`, `ahead`, `folders`, `races`, `future`, `shards`, `smudges`, `disks`, `trickle`, `halt`. All 23 planted answers were caught.

- **`journals` broke,** by [a bug](bug-old-journals-were-taken-for-a-fork.md).
- **`repair` broke** before any harm, since bytes were still masked after 240 s. A seal took 8.75 s on that machine, so its 288 seals need 630 s of its four cores. They were then sealed, and the rest held.

An independent tester, a model, also recorded 42,305 requests under 188 faults, and checked them with another checker. Other testers broke P16, P74, P94, P132, P139 and P184.

| that tester's result | promises |
|---|---|
| held, in whole or in part | P1, P2, P4, P5, P7, P8, P10, P11, P12, P13, P14, P15, P17, P18, P19, P22, P23, P27, P29, P30, P33, P36, P37, P40, P42, P55, P61, P63, P65, P70, P75, P77, P78, P81, P86, P99, P105, P118, P119, P122, P125, P126, P127, P134, P153, P154, P155, P158, P159, P161, P166, P167, P168, P169, P170, P171, P172, P174, P175, P190 |
| **broken, and shown** | P39, P72, P82, P104, P133, P151, P165 |
| **broken by a known issue,** and not shown again | P3, P9, P16, P21, P26, P38, P46, P53, P54, P57, P62, P71, P80, P85, P90, P113, P117, P123, P131, P136, P137, P144, P152, P157, P178 |
| not checked | P6, P20, P24, P25, P28, P31, P32, P34, P35, P41, P43, P44, P45, P47, P48, P49, P50, P51, P52, P56, P58, P59, P60, P64, P66, P67, P68, P69, P73, P74, P76, P79, P83, P84, P87, P88, P89, P91, P92, P93, P94, P95, P96, P97, P98, P100, P101, P102, P103, P106, P107, P108, P109, P110, P111, P112, P114, P115, P116, P120, P121, P124, P128, P129, P130, P132, P135, P138, P139, P140, P141, P142, P143, P145, P146, P147, P148, P149, P150, P156, P160, P162, P163, P164, P173, P176, P177, P179, P180, P181, P182, P183, P184, P185, P186, P187, P188, P189, P191, P192, P193 |
