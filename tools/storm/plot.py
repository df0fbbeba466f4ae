"""Draws a verifier's cost against the network's size: `python3 plot.py < storms.jsonl > cost.svg`.

Each line of the input is what one `cargo xtask storm` printed. The dearest verifier is drawn.
"""

import json
import math
import sys

PANELS = [("mean_cores", "cores", 4), ("peak_gib", "GiB at the peak", 10), ("proofs_mbit_s", "Mbit/s of proofs", None)]
WIDTH, HEIGHT, MARGIN = 260, 220, 45


def text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(storms, field, title, limit):
    points = [(storm["nodes"], max(it["cost"][field] for it in storm["verifiers"])) for storm in storms]
    least, most = points[0][0], points[-1][0]
    top = 1.15 * max(limit or 0, *(cost for _, cost in points))
    floor, right = HEIGHT - MARGIN, WIDTH - MARGIN
    x = lambda nodes: MARGIN + (right - MARGIN) * math.log(nodes / least) / math.log(most / least)
    y = lambda cost: floor - (floor - 25) * cost / top
    yield text(WIDTH / 2, 18, title)
    yield text(WIDTH / 2, HEIGHT - 10, "nodes (logarithmic)")
    yield f'<path d="M{MARGIN} {floor}H{right}" stroke="#222"/>'
    if limit:
        yield f'<path d="M{MARGIN} {y(limit):.0f}H{right}" stroke="#b33" stroke-dasharray="4"/>'
        yield text(MARGIN, y(limit) - 4, f"limit {limit}", "start", "#b33")
    line = " ".join(f"{x(nodes):.0f},{y(cost):.0f}" for nodes, cost in points)
    yield f'<polyline points="{line}" fill="none" stroke="#26a" stroke-width="2"/>'
    for nodes, cost in points:
        yield f'<circle cx="{x(nodes):.0f}" cy="{y(cost):.0f}" r="3" fill="#26a"/>'
        yield text(x(nodes) - 5, y(cost) - 7, f"{cost:.0f}" if cost >= 10 else f"{cost:.2g}", "end")
        yield text(x(nodes), floor + 16, f"{nodes:,}")


storms = sorted(map(json.loads, sys.stdin), key=lambda storm: storm["nodes"])
print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH * len(PANELS)} {HEIGHT}" font-family="sans-serif" font-size="12">')
print('<rect width="100%" height="100%" fill="white"/>')
for place, what in enumerate(PANELS):
    print(f'<g transform="translate({place * WIDTH})">', *panel(storms, *what), "</g>", sep="\n")
print("</svg>")
