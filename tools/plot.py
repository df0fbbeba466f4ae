"""Draws what experiments printed, one run to a line: `python3 plot.py PICTURE < runs.jsonl > picture.svg`.

storm     the dearest verifier's cost against the network's size, from `cargo xtask storm`
latency   times to save and to read against the load offered, from `cargo xtask bench`
"""

import json
import math
import statistics
import sys

BLACK, GREY, BLUE, RED, GREEN = "#222", "#ddd", "#26a", "#b33", "#383"
MARGIN = 45


def text(x, y, words, anchor="middle", colour=BLACK):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, colour, width=1, dashes=0):
    path = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}" stroke-dasharray="{dashes}"/>'


def dot(x, y, colour, hollow=False):
    return f'<circle cx="{x:.0f}" cy="{y:.0f}" r="2.5" stroke="{colour}" fill="{"white" if hollow else colour}"/>'


def logarithmic(least, most, start, end):
    return lambda value: start + (end - start) * math.log(value / least) / math.log(most / least)


def picture(rows, width, height):
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width * len(rows[0])} {height * len(rows)}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    for down, row in enumerate(rows):
        for across, panel in enumerate(row):
            yield from (f'<g transform="translate({across * width} {down * height})">', *panel, "</g>")
    yield "</svg>"


def storm(runs, width=260, height=220):
    runs.sort(key=lambda run: run["nodes"])
    floor, right = height - MARGIN, width - MARGIN
    x = logarithmic(runs[0]["nodes"], runs[-1]["nodes"], MARGIN, right)

    def panel(field, title, limit):
        points = [(run["nodes"], max(it["cost"][field] for it in run["verifiers"])) for run in runs]
        top = 1.15 * max(limit or 0, *(cost for _, cost in points))
        y = lambda cost: floor - (floor - 25) * cost / top
        yield text(width / 2, 18, title)
        yield text(width / 2, height - 10, "nodes (logarithmic)")
        yield line([(MARGIN, floor), (right, floor)], BLACK)
        if limit:
            yield line([(MARGIN, y(limit)), (right, y(limit))], RED, dashes=4)
            yield text(MARGIN, y(limit) - 4, f"limit {limit}", "start", RED)
        yield line([(x(nodes), y(cost)) for nodes, cost in points], BLUE, 2)
        for nodes, cost in points:
            yield dot(x(nodes), y(cost), BLUE)
            yield text(x(nodes) - 5, y(cost) - 7, f"{cost:.0f}" if cost >= 10 else f"{cost:.2g}", "end")
            yield text(x(nodes), floor + 16, f"{nodes:,}")

    panels = [("mean_cores", "cores", 4), ("peak_gib", "GiB at the peak", 10), ("proofs_mbit_s", "Mbit/s of proofs", None)]
    return picture([[panel(*what) for what in panels]], width, height)


def latency(runs, width=480, height=300):
    """On the left are the runs with the smallest files, and on the right those at the rate of the largest."""
    by_size = sorted((run["workload"] for run in runs), key=lambda load: load["mean_kib"])
    small_kib, rate = by_size[0]["mean_kib"], by_size[-1]["uploads"]
    is_ours = lambda run: "seal_s" in run
    more = [(run["workload"]["uploads"], run) for run in runs if run["workload"]["mean_kib"] == small_kib]
    larger = [(rate * run["workload"]["mean_kib"] * 1024 / 60e6, run) for run in runs if run["workload"]["uploads"] == rate and is_ours(run)]
    sweeps = [(more, f"uploads a minute, of {small_kib:g} KiB, with their reads"), (larger, f"MB/s offered, in {rate:,.0f} uploads a minute")]
    left, right, refused, ceiling, floor = MARGIN + 15, width - 25, 35, 55, height - MARGIN

    def curve(points, colour, dashes):
        """A dot for each run, and a line through their medians."""
        yield line([(x, statistics.median(y for at, y in points if at == x)) for x in sorted(dict(points))], colour, 2, dashes)
        yield from (dot(*point, colour, hollow=dashes) for point in points)

    def panel(field, title, sweep, axis):
        times = [seconds for _, run in sweep for seconds in (run[field]["p50_s"], run[field]["p99_s"]) if seconds]
        powers = range(math.floor(math.log10(min(times))), math.ceil(math.log10(max(times))) + 1)
        loads = sorted(dict(sweep))
        x = logarithmic(loads[0], loads[-1], left, right)
        scale = logarithmic(10 ** powers[0], 10 ** powers[-1], floor, ceiling)
        y = lambda seconds: refused if seconds is None else scale(seconds)
        yield text(left, 20, f"{title}: p99, and p50 dashed", "start")
        yield text((left + right) / 2, height - 10, axis)
        yield from (text(x(load), floor + 16, f"{load / 1000:g}k" if load >= 1000 else f"{round(load, 1):g}") for load in loads)
        for level, name in [(y(10**power), f"{10**power:g} s") for power in powers] + [(refused, "refused")]:
            yield from (line([(left, level), (right, level)], GREY), text(left - 8, level + 4, name, "end"))
        if field == "receipts":
            seal_s = statistics.median(run["seal_s"] for _, run in sweep if is_ours(run))
            yield line([(left, y(seal_s)), (right, y(seal_s))], RED, dashes=4)
            yield text((left + right) / 2, y(seal_s) + 14, f"one lone seal, {seal_s:.1f} s", colour=RED)
        for ours, name, colour, label_x in [(True, "ours", BLUE, right), (False, "no proofs", GREEN, right - 45)]:
            if own := [(load, run[field]) for load, run in sweep if is_ours(run) == ours]:
                yield text(label_x, 20, name, "end", colour)
                for percentile, dashes in [("p99_s", 0), ("p50_s", 4)]:
                    yield from curve([(x(load), y(took[percentile])) for load, took in own], colour, dashes)

    rows = [("receipts", "time until saved"), ("cold_reads", "cold read")]
    return picture([[panel(*row, *sweep) for sweep in sweeps] for row in rows], width, height)


draw = {"storm": storm, "latency": latency}.get(sys.argv[-1]) or sys.exit(__doc__)
print(*draw([json.loads(run) for run in sys.stdin]), sep="\n")
