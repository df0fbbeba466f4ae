#!/usr/bin/env python3
"""Checks a history that promises.py recorded. It sees only what clients sent and heard.

    history.py HISTORY.jsonl            exit 1 if a promise was broken; the figure is the last line
    history.py --tamper HISTORY.jsonl   spoils a clean `names` history in many ways; exit 1 if one goes unnoticed

Names are checked per key, against the last listing of versions. That order must be a linearization: every
answer gets the earliest place in it that fits the answer and is not before anything that had already
ended, and each version needs a write of its own that was sent before anyone had seen that far.
"""
import copy, functools, hashlib, heapq, json, math, random, sys
from collections import Counter, defaultdict


@functools.lru_cache(64)
def content(seed, size):
    return random.Random(seed).randbytes(size)


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def outcome(write):
    """docs/operations/s3.md, "What an answer means". Status 0 is no connection, and None is no answer."""
    status = write["status"]
    if status in (200, 204) and not write["code"]:
        return "saved"
    return "refused" if status is not None and (status in (0, 503) or 400 <= status < 500) else "unknown"


def holds(condition, version):
    """Whether a write's condition holds of a version, which is None for a key that never was."""
    is_file = version is not None and version["etag"] is not None
    if condition is None or condition[0] == "absent":
        return condition is None or not is_file
    return is_file and version[condition[0]] == condition[1]


def brief(event):
    shown = ("e", "kind", "key", "id", "if", "asked", "sent", "seen", "gateway", "t0", "t1", "status", "code", "version")
    return json.dumps({name: event[name] for name in shown if event.get(name) is not None and event[name] is not False})


class Check:
    def __init__(self, events):
        self.of, self.broken, self.cases = defaultdict(list), defaultdict(list), Counter()
        for event in events:
            self.of[event["e"]].append(event)
        self.attempts, self.saved = defaultdict(list), defaultdict(list)
        for write in self.of["write"]:
            self.attempts[write["key"], write["id"]].append(write)
            # A repeated completion writes nothing.
            self.saved[write["key"]] += [write] * (outcome(write) == "saved" and write["kind"] != "complete")
        self.losses = [harm for harm in self.of["harm"] if harm["what"] in ("wipe catalogue", "roll back catalogue")]
        self.bytes_are_exact()
        self.forbidden_is_refused()
        self.receipts_hold()
        self.certificates_agree()
        self.uploads_end_once()
        self.tags_stay()
        self.verdicts_stand()
        self.unharmed_nodes_pass()
        self.silent_nodes_fail()
        self.ledger_never_goes_back()
        self.collateral_stands()
        self.merge_versions()
        if final := [listing for listing in self.of["versions"] if listing["final"]]:
            self.truth = final[0]["entries"]
            self.versions_stay(final[0])
            self.names_are_linearizable()
            self.parts_stay()
        for claim in self.of["claim"]:
            self.need(claim["name"], claim["holds"], lambda: claim["figure"])

    def need(self, promise, condition, evidence):
        self.cases[promise] += 1
        if not condition:
            self.broken[promise].append(evidence())
        return condition

    def bytes_are_exact(self):
        self.writer = {(w["key"], w["version"]): w["id"] for w in self.of["write"] if outcome(w) == "saved"}
        for read in self.of["read"]:
            if read.get("must"):
                self.need("all_can_be_read", read["status"] == 200 and not read["cut"], lambda: brief(read))
            if read["status"] not in (200, 206):
                continue
            sent = self.attempts.get((read["key"], read["id"]))
            if not sent or not read["id"]:
                self.need("reads_are_exact", False, lambda: f"never sent: {brief(read)}")
                continue
            first, last = read["range"] or (0, sent[0]["size"])
            wanted = content(sent[0]["seed"], sent[0]["size"])[first:last + 1]
            wanted = wanted[:read["length"]] if read["cut"] else wanted
            named = self.writer.setdefault((read["key"], read["version"]), read["id"]) == read["id"]
            named = named and read["asked"] in (None, read["version"])
            self.need("reads_are_exact", named and digest(wanted) == read["digest"], lambda: brief(read))
        seen = {(key, id) for (key, _), id in self.writer.items()}
        for name, attempts in self.attempts.items():
            if attempts[0].get("false_checksum"):
                self.need("false_checksums_are_refused", name not in seen, lambda: brief(attempts[0]))
            if name[1] and all(outcome(attempt) == "refused" for attempt in attempts):
                self.need("refused_leaves_nothing", name not in seen, lambda: brief(attempts[-1]))

    def forbidden_is_refused(self):
        """Such a request is recorded as no write, so the other checkers also fail on any trace that it leaves."""
        for request in self.of["forbidden"]:
            is_granted = 200 <= (request["status"] or 0) < 300 and not request["code"]
            self.need(request["promise"], not is_granted, lambda: f"{request['what']}: {brief(request)}")

    def receipts_hold(self):
        for receipt in self.of["receipt"]:
            sectors = defaultdict(list)
            for replica in receipt["replicas"]:
                sectors[replica["sector"]].append(replica)
            distinct = all(len({replica[field] for replica in replicas}) >= 3
                           for replicas in sectors.values() for field in ("node", "commitment"))
            self.need("saved_has_a_receipt", receipt["valid"] and sectors and distinct, lambda: brief(receipt))
            if receipt["sealed"]:
                self.need("sealed_receipts_are_sealed", all(it["form"] == "sealed" for it in receipt["replicas"]), lambda: brief(receipt))

    def certificates_agree(self):
        """No page is in two certified batches, and a sector's first segments have one root."""
        said = {}
        for receipt in self.of["receipt"]:
            for sector, contents in receipt["certified"]:
                if batch := contents.get("batch"):
                    first = batch["batch"]["first_page"]
                    places = [(sector, batch["segment"], page) for page in range(first, first + batch["batch"]["pages"])]
                else:
                    places = [(sector, *(value for value in contents["segments"].values() if isinstance(value, int)))]
                others = [said[place] for place in places if said.setdefault(place, contents) != contents]
                self.need("certificates_agree", not others, lambda: f"sector {sector}: {others[0]}, and then {contents}")

    def uploads_end_once(self):
        versions = defaultdict(set)
        for (key, version), id in self.writer.items():
            versions[key, id].add(version)
        for name, attempts in self.attempts.items():
            if attempts[0]["kind"] == "complete":
                self.need("upload_completes_once", len(versions[name]) <= 1, lambda: f"{name} was saved as {sorted(versions[name])}")
                live = [attempt for attempt in attempts if outcome(attempt) != "refused"]
                for later in attempts if versions[name] else []:
                    # It was saved by then if that had been acknowledged, or if it is said to be gone and no later attempt can have saved it.
                    was_saved = any(outcome(it) == "saved" and it["t1"] < later["t0"] for it in live)
                    if was_saved or later["code"] == "NoSuchUpload" and all(it["t0"] < later["t1"] for it in live):
                        self.need("repeat_gets_the_first_answer", not 400 <= (later["status"] or 0) < 500,
                                  lambda: f"{brief(later)}, though it is saved as {sorted(versions[name])}")
        for abort in self.of["abort"]:
            if outcome(abort) == "saved":
                live = [it for it in self.attempts[abort["key"], abort["id"]] if outcome(it) != "refused"]
                saved = versions[abort["key"], abort["id"]]
                self.need("aborted_is_never_saved", not saved, lambda: f"{brief(abort)}, and then {brief(live[-1]) if live else saved}")

    def tags_stay(self):
        """One client raises each file's tag, so a read must give at least the greatest that was acknowledged or seen before it."""
        files = defaultdict(list)
        for event in self.of["tags"]:
            files[event["key"]].append(event)
        for events in files.values():
            known = [(it["t1"], it["sent"] or it["seen"]) for it in events if outcome(it) == "saved"]
            for read in events:
                if not read["sent"] and read["status"] in (200, 404):
                    sent = [0] + [it["sent"] for it in events if it["sent"] and it["t0"] < read["t1"] and outcome(it) != "refused"]
                    least = max((value for time, value in known if time < read["t0"]), default=0)
                    self.need("tags_stay", read["seen"] in sent and read["seen"] >= least, lambda: f"{brief(read)} came after {least}")

    def merge_versions(self):
        """A page lists files and deletions apart. Their ids give the order to be tried, and a wrong one can only raise an alarm."""
        for listing in self.of["versions"]:
            merged = {key: sorted(versions, key=lambda v: v["version"], reverse=True) for key, versions in listing["entries"].items()}
            for key, versions in listing["entries"].items():
                kinds = [sorted(order, key=lambda v: v["etag"] is None) for order in (versions, merged[key])]
                self.need("versions_are_newest_first", kinds[0] == kinds[1], lambda: f"{key} in the listing at {listing['t0']}")
            listing["entries"] = merged

    def versions_stay(self, final):
        since = {(w["key"], w["version"]): w["t1"] for w in self.of["write"] if outcome(w) == "saved" and w["version"]}
        kept = {(key, version["version"]) for key, versions in self.truth.items() for version in versions}
        for name in set(since) | {name for name in self.writer if name[1]}:
            self.need("saved_stays", name in kept, lambda: f"{name} was saved or read, and is not in the last listing")
        for read in self.of["read"]:
            if since.get((read["key"], read["asked"]), math.inf) < read["t0"]:
                self.need("saved_stays", read["status"] != 404, lambda: brief(read))
        for listing in sorted(self.of["versions"], key=lambda listing: listing["t0"]):
            shown = {(key, v["version"]) for key, versions in listing["entries"].items() for v in versions}
            lacks = [name for name, time in since.items()
                     if time < listing["t0"] and name[0].startswith(listing["prefix"]) and name not in shown]
            self.need("saved_stays", not lacks, lambda: f"the listing at {listing['t0']} lacks {lacks[:3]}")
            for key, versions in listing["entries"].items():
                rest = iter(self.truth.get(key, []))
                same = all(version in rest for version in versions)
                same = same and (listing["t0"] < final["t1"] or versions == self.truth.get(key))
                self.need("versions_never_change", same, lambda: f"{key} in the listing at {listing['t0']}")
            for name in shown:
                since[name] = min(since.get(name, math.inf), listing["t1"])

    def names_are_linearizable(self):
        answers, writes = defaultdict(list), defaultdict(list)
        is_absent = lambda version: holds(["absent"], version)
        is_version = lambda wanted: lambda version: version is not None and version["version"] == wanted
        for write in self.of["write"]:
            writes[write["key"]].append(write)
            failed = write["code"] in ("PreconditionFailed", "NoSuchKey", "NoSuchVersion", "NoSuchBucket") or write["status"] == 412
            failed = failed or write["code"] == "AccessDenied" and write["kind"] == "delete"
            if write.get("source_etag") and (failed or outcome(write) == "saved"):
                answers[write["source"]].append((write, lambda version, it=write, failed=failed: holds(["etag", it["source_etag"]], version) != failed))
            if outcome(write) == "saved":
                answers[write["key"]].append((write, is_version(write["version"]) if write["version"] else is_absent))
            elif failed and not write.get("source_etag"):
                answers[write["key"]].append((write, lambda version, it=write["if"]: not holds(it, version)))
        for read in self.of["read"]:
            if read["asked"] is None and read["status"] in (200, 206, 404):
                answers[read["key"]].append((read, is_absent if read["status"] == 404 else is_version(read["version"])))
        for listing in self.of["list"]:
            for key in {key for key in self.truth if key.startswith(listing["prefix"])} | set(listing["objects"]):
                etag = listing["objects"].get(key)
                answers[key].append((listing, lambda version, etag=etag: (version and version["etag"]) == etag))
        for key in set(answers) | set(self.truth):
            self.key_is_linearizable(key, [None, *reversed(self.truth.get(key, []))], answers[key], writes[key])

    def key_is_linearizable(self, key, order, answers, writes):
        floor, ended, first_seen = (0, None), [], [(math.inf, None)] * (len(order) + 1)
        for number, (event, fits) in enumerate(sorted(answers, key=lambda answer: answer[0]["t0"])):
            while ended and ended[0][0] < event["t0"]:
                floor = max(floor, heapq.heappop(ended)[2:], key=lambda seen: seen[0])
            # A repeated completion gives its first answer again, whatever has been written since.
            repeats = event.get("kind") == "complete" and outcome(event) == "saved" and any(
                other is not event and other["t0"] < event["t1"] and outcome(other) != "refused" for other in self.attempts[key, event["id"]])
            start = 0 if repeats else floor[0]
            place = next((place for place in range(start, len(order)) if fits(order[place])), None)
            evidence = lambda: f"{key}: {brief(event)} came after {floor[1] and brief(floor[1])}"
            if self.need("names_are_linearizable", place is not None, evidence):
                heapq.heappush(ended, (event["t1"], number, place, event))
                first_seen[place] = min(first_seen[place], (event["t1"], event), key=lambda seen: seen[0])
        for place in reversed(range(len(order))):
            first_seen[place] = min(first_seen[place:place + 2], key=lambda seen: seen[0])
        # A delete that names a version is not told its marker's id, so it may have made any marker at which its condition holds.
        is_untold = lambda write: outcome(write) == "unknown" or (write["if"] or [None])[0] == "version"
        unused = sorted((write for write in writes if outcome(write) != "refused"), key=lambda write: (is_untold(write), not write["if"], write["t0"]))
        for place, version in enumerate(order[1:], 1):
            id = version["etag"] and self.writer.get((key, version["version"]), "unread")
            made = [write for write in unused if write["id"] == id and write["t0"] < first_seen[place][0]
                    and (is_untold(write) or write["version"] == version["version"])]
            seer = first_seen[place][1]
            if id != "unread" and self.need("each_version_has_its_write", made,
                                            lambda: f"{key}: {version}, by {id}, is before {seer and brief(seer)}"):
                made = [write for write in made if not is_untold(write)] or made
                fair = [write for write in made if holds(write["if"], order[place - 1])]
                self.need("conditions_hold", fair, lambda: f"{brief(made[0])} went over {order[place - 1]}")
                unused.remove((fair or made)[0])

    def parts_stay(self):
        aborts = [abort for abort in self.of["abort"] if outcome(abort) != "refused"]
        for write in self.of["write"] + self.of["part"]:
            if "begun" in write and write["status"]:
                excused = any(harm["t1"] > write["begun"] and harm["t0"] < write["t1"] for harm in self.losses)
                excused = excused or any(abort["id"] == write["id"] and abort["t0"] < write["t1"] for abort in aborts)
                forgotten = write["code"] in ("NoSuchUpload", "InvalidPart")
                self.need("acknowledged_parts_stay", excused or not forgotten, lambda: brief(write))

    def is_of_a_forced_fork(self, heard: dict) -> bool:
        """Operators who start verifiers from snapshots, and tell them to wait for no node, begin a second ledger."""
        return any(fork["t0"] < heard["t1"] < fork["t1"] for fork in self.of["forced fork"])

    def verdicts_stand(self):
        self.verdicts, furthest = {}, {}
        for heard in self.of["verdicts"]:
            for window, node, *verdict in heard["news"]:
                first = self.verdicts.setdefault((window, node), verdict)
                self.need("verdicts_stand", first == verdict, lambda: f"window {window}, {node[:8]}: {first}, then {verdict}")
            # A verifier may lag by a moment, and so by one window.
            source = heard["verifier"], self.is_of_a_forced_fork(heard)
            before = furthest.get(source, -1)
            self.need("verifiers_never_go_back", heard["last"] >= before - 1, lambda: f"{before}, then {heard['last']}")
            furthest[source] = max(before, heard["last"])
        windows = defaultdict(set)
        for window, node in self.verdicts:
            windows[node].add(window)
        for node, judged in windows.items():
            gaps = set(range(min(judged), max(furthest.values()) - 1)) - judged
            self.need("every_window_is_judged", not gaps, lambda: f"{node[:8]} has no verdict on {sorted(gaps)[:9]}")

    def unharmed_nodes_pass(self):
        statuses = self.of["status"]
        excused = defaultdict(list)
        for harm in self.of["harm"]:
            first = max((status["window"] for status in statuses if status["t1"] < harm["t0"]), default=0)
            last = min((status["window"] for status in statuses if status["t0"] > harm["t1"] + 3), default=math.inf)
            for node in harm["nodes"]:
                excused[node].append((first, math.inf if harm["lasting"] else last + 1))
        reasons = {(window, it["node"]): f" ({it['name']}: {said})" for it in self.of["reasons"] for window, said in it["windows"]}
        for (window, node), (passed, _) in self.verdicts.items():
            if not any(first <= window <= last for first, last in excused[node]):
                self.need("unharmed_nodes_pass", passed, lambda: f"{node[:8]} failed window {window}{reasons.get((window, node), '')}")

    def silent_nodes_fail(self):
        for silence in self.of["silence"]:
            within = [status for status in self.of["status"] if silence["t0"] < status["t0"] and status["t1"] < silence["t1"]]
            for window in range(min(it["window"] for it in within) + 1, max(it["window"] for it in within)) if within else []:
                for node in silence["nodes"]:
                    if (window, node) in self.verdicts and all(it["nodes"][node][0] for it in within if it["window"] <= window + 1):
                        passed, faulty = self.verdicts[window, node]
                        self.need("silent_nodes_fail", not passed and faulty, lambda: f"{node[:8]} passed window {window}")
        for (window, node), (passed, faulty) in self.verdicts.items():
            self.need("a_failure_names_a_replica", passed == (not faulty), lambda: f"{node[:8]}, window {window}: {passed}, with {faulty} faulty")

    def ledger_never_goes_back(self):
        """docs/operations/verifier.md gives a verifier that is behind 3 s to fall silent."""
        for status in self.of["status"]:
            same_ledger = (it for it in self.of["status"] if self.is_of_a_forced_fork(it) == self.is_of_a_forced_fork(status))
            before = max((it["window"] for it in same_ledger if it["t1"] < status["t0"] - 3), default=0)
            self.need("ledger_never_goes_back", status["window"] >= before, lambda: f"window {before}, then {status['window']} at {status['t0']}")

    def collateral_stands(self):
        """Only a node's own trouble may cost it collateral."""
        harmed, staked = defaultdict(lambda: math.inf), {}
        for harm in self.of["harm"]:
            for node in [] if harm.get("blameless") else harm["nodes"]:
                harmed[node] = min(harmed[node], harm["t0"])
        for status in self.of["status"]:
            for node, (_, collateral, suspended) in status["nodes"].items():
                if status["t1"] < harmed[node]:
                    self.need("collateral_stands", collateral >= staked.setdefault(node, collateral) and not suspended,
                              lambda: f"{node[:8]} had {staked[node]}, and at {status['t0']} has {collateral}, with {suspended} suspended")

    def report(self, name):
        """Prints the evidence, and the figure last. Says whether every promise held."""
        for promise, evidence in self.broken.items():
            print(*(f"BROKEN {promise}: {line}" for line in evidence[:4]), sep="\n")
        print("writes:", dict(Counter(map(outcome, self.of["write"]))), "harms:", len(self.of["harm"]))
        print("cases:", json.dumps(self.cases))
        claimed = {claim["name"] for claim in self.of["claim"] if not claim["holds"]}
        figures = [f"{promise}: " + (found[0] if promise in claimed else f"{len(found)} of {self.cases[promise]}")
                   for promise, found in self.broken.items()]
        print(f"{name}: " + ("BROKEN " + "; ".join(figures) if figures else f"0 broken in {self.cases.total()} cases"))
        return bool(self.cases) and not figures


def tamperings(events):
    """Each step spoils `events` in one way, and gives the promise that must then be broken."""
    def some(kind, test=lambda _: True):
        found = [event for event in events if event["e"] == kind and test(event)]
        return found[len(found) // 2]

    is_put = lambda write: write["kind"] == "put" and outcome(write) == "saved" and "/hot/" in write["key"]
    is_plain = lambda read: read["status"] == 200 and not read["asked"] and "/hot/" in read["key"]
    finals = [event for event in events if event["e"] == "versions" and event["final"]]
    end = max(event.get("t1", 0) for event in events)
    late = {"t0": end + 1, "t1": end + 2}

    def altered_bytes():
        some("read", is_plain)["digest"] = digest(b"other")
        return "reads_are_exact"

    def stale_read():
        events.append(some("read", is_plain) | late)
        return "names_are_linearizable"

    def stale_listing():
        events.append(some("list") | late)
        return "names_are_linearizable"

    def false_404():
        events.append(some("read", lambda read: read["status"] == 200 and "/cold/" in read["key"])
                      | late | {"status": 404, "asked": None, "must": False})
        return "names_are_linearizable"

    def read_from_the_future():
        some("read", is_plain).update(t0=0, t1=0.001)
        return "each_version_has_its_write"

    def refused_but_saved():
        once = Counter(event["id"] for event in events if event["e"] == "write")
        some("write", lambda write: is_put(write) and once[write["id"]] == 1).update(status=503, version=None)
        return "refused_leaves_nothing"

    def lost_write():
        write = some("write", is_put)
        for final in finals:
            final["entries"][write["key"]] = [v for v in final["entries"][write["key"]] if v["version"] != write["version"]]
        return "saved_stays"

    def rebuilt_otherwise():
        finals[-1]["entries"][some("write", is_put)["key"]][0]["modified"] = "2000-01-01T00:00:00.000Z"
        return "versions_never_change"

    def condition_ignored():
        some("write", lambda write: is_put(write) and write["if"])["if"] = ["etag", "other"]
        return "conditions_hold"

    def two_replicas_on_one_node():
        replicas = some("receipt")["replicas"]
        replicas[:] = [replica | {"node": replicas[0]["node"]} for replica in replicas]
        return "saved_has_a_receipt"

    def reversed_verdict():
        window, node, passed, faulty = (heard := some("verdicts", lambda heard: heard["news"]))["news"][0]
        events.append(heard | {"news": [[window, node, not passed, faulty]]})
        return "verdicts_stand"

    def honest_node_faulted():
        events[:] = [event for event in events if event["e"] != "harm"]
        for heard in (event for event in events if event["e"] == "verdicts"):
            heard["news"] = [[window, node, False, 1] for window, node, *_ in heard["news"]]
        return "unharmed_nodes_pass"

    is_completion = lambda write: write["kind"] == "complete" and outcome(write) == "saved"

    def completed_twice():
        events.append(some("write", is_completion) | late | {"version": "f" * 16})
        return "upload_completes_once"

    def completion_forgotten():
        events.append(some("write", is_completion) | late | {"status": 404, "code": "NoSuchUpload", "version": None})
        return "repeat_gets_the_first_answer"

    def aborted_but_saved():
        events.append(some("write", is_completion) | late | {"e": "abort", "status": 204})
        return "aborted_is_never_saved"

    def delete_ignored_its_condition():
        some("write", lambda write: write["kind"] == "delete" and outcome(write) == "saved" and write["version"] and write["if"])["if"] = ["etag", "other"]
        return "conditions_hold"

    def version_not_found():
        events.append(some("read", lambda read: read["asked"] and not read["must"]) | late | {"status": 404})
        return "saved_stays"

    def old_tag():
        events.append(some("tags", lambda read: (read["seen"] or 0) > 1) | late | {"seen": 1})
        return "tags_stay"

    def two_batches_in_one_place():
        events.append(other := copy.deepcopy(some("receipt", lambda receipt: receipt["certified"] and "batch" in receipt["certified"][0][1])))
        other["certified"][0][1]["batch"]["batch"]["hash"] = "other"
        return "certificates_agree"

    def dead_node_passed():
        window, node, *_ = next(verdict for verdict in some("verdicts", lambda heard: any(it[2] for it in heard["news"]))["news"] if verdict[2])
        events.append({"e": "silence", "t0": end + 1, "t1": end + 9, "nodes": [node]})
        events.extend({"e": "status", "t0": end + 4 + step, "t1": end + 4 + step, "window": window + step, "nodes": {node: [1, math.inf, 0]}} for step in (-1, 1))
        return "silent_nodes_fail"

    def collateral_taken():
        events[:] = [event for event in events if event["e"] != "harm" or not event["nodes"]]
        next(iter(some("status")["nodes"].values()))[1] = 0
        return "collateral_stands"

    def abort_undone_by_an_old_disk():
        write = some("write", is_completion)
        events.append(write | {"e": "abort", "status": 204, "t0": 0.1, "t1": 0.2})
        events.append({"e": "harm", "what": "roll back catalogue", "t0": 0.3, "t1": 0.4, "since": 0, "spool": True, "nodes": []})
        return "aborted_is_never_saved"

    def forbidden_but_granted():
        events.append(late | {"e": "forbidden", "promise": "limits_hold", "what": "a put by a reader", "status": 200, "code": None})
        return "limits_hold"

    return [altered_bytes, stale_read, stale_listing, false_404, read_from_the_future, refused_but_saved, lost_write,
            rebuilt_otherwise, condition_ignored, two_replicas_on_one_node, reversed_verdict, honest_node_faulted,
            completed_twice, completion_forgotten, aborted_but_saved, delete_ignored_its_condition, version_not_found, old_tag,
            two_batches_in_one_place, dead_node_passed, collateral_taken, abort_undone_by_an_old_disk, forbidden_but_granted]


def tamper(events):
    before, missed, count = Check(copy.deepcopy(events)).broken, 0, len(tamperings(events))
    for number in range(count):
        spoilt = copy.deepcopy(events)
        spoil = tamperings(spoilt)[number]
        promise = spoil()
        caught = len(Check(spoilt).broken[promise]) > len(before[promise])
        missed += not caught
        print(f"{spoil.__name__}: {'caught by' if caught else 'MISSED by'} {promise}")
    print(f"{missed} of {count} tamperings missed")
    return not missed


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    history = load(sys.argv[-1])
    sys.exit(0 if (tamper(history) if "--tamper" in sys.argv else Check(history).report(sys.argv[-1])) else 1)
