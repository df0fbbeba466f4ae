"""Prints vectors.json: a second implementation of docs/design/proofs.md, with its own BLAKE3 and AES."""

import json
import struct
from functools import reduce
from itertools import count
from operator import xor

IV = bytes.fromhex("67e6096a85ae67bb72f36e3c3af54fa57f520e518c68059babd9831f19cde05b")
START, END, PARENT, ROOT, KEYED, CONTEXT, MATERIAL = 1, 2, 4, 8, 16, 32, 64
SEGMENT, BLOCK, PAGE = 64 << 10, 16 << 10, 4 << 10


def compress(key, block, counter, flags):
    key = struct.unpack("<8I", key)
    m = struct.unpack("<16I", block.ljust(64, b"\0"))
    v = [*key, *struct.unpack("<4I", IV[:16]), counter, 0, len(block), flags]
    for _ in range(7):
        for i in range(8):
            a, b, c, d = (4 * row + (i + row * (i // 4)) % 4 for row in range(4))
            for word, turns in (m[2 * i], (16, 12)), (m[2 * i + 1], (8, 7)):
                for x, y, z, extra, turn in (a, b, d, word, turns[0]), (c, d, b, 0, turns[1]):
                    v[x] = (v[x] + v[y] + extra) % 2**32
                    v[z] = (v[z] ^ v[x]) * (2**32 + 1) >> turn & 2**32 - 1
        m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return struct.pack("<16I", *(x ^ y for x, y in zip(v, v[8:] + list(key))))


def pieces(data, size):
    return [data[i : i + size] for i in range(0, len(data), size)]


def subtree(data, first=0, key=IV, flags=0, root=0, output=0):
    """64 bytes of output for the chunks from number `first` on."""
    if len(data) > 1024:
        half = 1 << (len(data) - 1).bit_length() - 1
        children = subtree(data[:half], first)[:32] + subtree(data[half:], first + half // 1024)[:32]
        return compress(key, children, 0, PARENT | root)
    *blocks, last = pieces(data, 64)
    for i, block in enumerate(blocks):
        key = compress(key, block, first, flags | START * (i == 0))[:32]
    return compress(key, last, first + output, flags | START * (not blocks) | END | root)


def blake3(data):
    return subtree(data, root=ROOT)[:32]


def h(name, data):
    return subtree(data, 0, f"lanternvault 1 {name}".ljust(32, ".").encode(), KEYED, ROOT)[:32]


def levels(nodes):
    while len(nodes).bit_count() != 1:
        nodes = nodes + [bytes(32)]
    parents = (h("parent", pair) for pair in pieces(b"".join(nodes), 64))
    return [nodes] + (levels(list(parents)) if len(nodes) > 1 else [])


def path(tree, index):
    return [level[index >> height ^ 1] for height, level in enumerate(tree[:-1])]


def counted(name, roots):
    return h(name, struct.pack("<Q", len(roots)) + levels(roots)[-1][0])


def dice(seed, purpose, context):
    data = struct.pack("<Q", len(purpose)) + purpose + context
    for output in count():
        yield from struct.unpack("<8Q", subtree(data, 0, seed, KEYED, ROOT, output))


def below(words, n):
    return next(word * n >> 64 for word in words if word * n % 2**64 >= 2**64 % n)


def noise(salt):
    blocks = range(SEGMENT // 64)
    return b"".join(subtree(struct.pack("<I", salt), root=ROOT, output=i) for i in blocks)


def times(a, b):
    """The product in AES's field."""
    return b and (a * (b & 1)) ^ times(a << 1 ^ 0x11B * (a >> 7), b >> 1)


def substitute(byte):
    inverse = next((b for b in range(256) if times(byte, b) == 1), 0)
    return reduce(xor, (inverse * 257 >> 8 - turn & 255 for turn in range(5)), 0x63)


SBOX = [substitute(byte) for byte in range(256)]


def mix(*strings):
    return bytes(reduce(xor, column) for column in zip(*strings))


def aes256(key):
    words = pieces(key, 4)
    for i in range(8, 60):
        word = bytes(SBOX[b] for b in words[-1]) if i % 4 == 0 else words[-1]
        if i % 8 == 0:
            word = mix(word[1:] + word[:1], bytes([1 << i // 8 - 1, 0, 0, 0]))
        words.append(mix(words[i - 8], word))
    first, *middle, last = pieces(b"".join(words), 16)

    def shift(state):
        return [SBOX[state[(i + 4 * (i % 4)) % 16]] for i in range(16)]

    def encrypt(block):
        state = mix(block, first)
        for round_key in middle:
            state = shift(state)
            rows = [[state[i & 12 | i + row & 3] for i in range(16)] for row in range(4)]
            terms = ([times(b, factor) for b in row] for row, factor in zip(rows, (2, 3, 1, 1)))
            state = mix(*terms, round_key)
        return mix(shift(state), last)

    return encrypt


# FIPS 197, appendix C.3.
assert aes256(bytes(range(32)))(bytes(range(0, 256, 17))).hex() == "8ea2b7ca516745bfeafc49904b496089"


def batch_fields(first_page, batch):
    return struct.pack("<2I", first_page, len(batch) // PAGE) + blake3(batch)


def batch_vectors(segments):
    ends = [3, 4, 9]
    starts = [0] + ends[:-1]
    batches = [segments[0][a * PAGE : b * PAGE] for a, b in zip(starts, ends)]
    leaves = [h("batch", batch_fields(*placed)) for placed in zip(starts, batches)]
    index = sum(1 << end - 1 for end in ends).to_bytes(PAGE, "little")
    return {
        "root": counted("shared segment", leaves),
        "segment_hash": blake3(b"".join(batches).ljust(SEGMENT - PAGE, b"\0") + index),
        "path": {
            "first_page": 4,
            "pages": 5,
            "batches": 3,
            "position": 2,
            "siblings": path(levels(leaves), 2),
        },
    }


def mask_vectors(segments):
    batch, pad = segments[0][: 3 * PAGE], segments[1][2 * PAGE : 5 * PAGE]
    context = subtree(b"lanternvault mask", 0, IV, CONTEXT, ROOT)[:32]
    keys = subtree(batch_fields(2, batch) + b"place", 0, context, MATERIAL, ROOT)
    outer, tweak = map(aes256, pieces(keys, 32))
    blocks = enumerate(pieces(batch, 16))
    masked = mix(pad, b"".join(outer(mix(d, tweak(j.to_bytes(16, "little")))) for j, d in blocks))
    pages = pieces(masked, PAGE)
    trees = [levels([h("sealed leaf", leaf) for leaf in pieces(page, 64)]) for page in pages]
    roots, leaf = [tree[-1][0] for tree in trees], 150 - 128
    opening = pieces(pages[2], 64)[leaf] + b"".join(path(trees[2], leaf) + path(levels(roots), 2))
    return {
        "masked_hash": blake3(masked),
        "commitment": counted("commitment", roots),
        "opening_encoded": with_length(opening),
    }


def with_length(opening):
    return bytes([len(opening) % 128 + 128, len(opening) // 128]) + opening


def data_vectors(segments):
    def cover(*ends):
        return [subtree(segments[0][a << 10 : b << 10], a)[:32] for a, b in zip(ends, ends[1:])]

    roots, proof = [blake3(s) for s in segments], cover(0, 4, 5) + cover(19, 20, 24, 32, 64)
    return {
        "root": roots[0],
        "proof": proof,
        "proof_encoded": bytes([len(proof)]) + b"".join(proof),
        "digest": cover(5, 6, 8, 16, 18, 19),
        "empty_sector": counted("sector root", []),
        "sector": counted("sector root", roots),
        "path": path(levels(roots), 2),
    }


def replica_vectors(segments):
    trees = [levels([h("sealed leaf", leaf) for leaf in pieces(s, 64)]) for s in segments]
    roots, leaf = [tree[-1][0] for tree in trees], 2345 - 2048
    blocks = enumerate(pieces(segments[0], BLOCK))
    stored = b"".join(block + b"".join(path(trees[0][8:], i)) for i, block in blocks)
    opening = pieces(segments[2], 64)[leaf] + b"".join(path(trees[2], leaf) + path(levels(roots), 2))
    return {
        "root": roots[0],
        "stored_hash": blake3(stored),
        "empty_commitment": counted("commitment", []),
        "commitment": counted("commitment", roots),
        "opening_encoded": with_length(opening),
    }


def challenge_vectors():
    seed, node = h("seed", b"beacon"), bytes([2] * 32)
    rolls = dice(seed, b"purpose", b"context")
    slot = dice(seed, b"slot", node + struct.pack("<3I", 15, 3, 20))
    first = dice(seed, b"first challenge", node + struct.pack("<Q2I", 7, 2, 4))
    turns = [3] + [None] * (75 * 4 // 20 - 75 * 3 // 20)
    picks = [(turn or below(slot, 15), next(slot) << 64 | next(slot)) for turn in turns]
    return {
        "seed": seed,
        "rolls_from_200": [below(rolls, 3 << 62) for _ in range(204)][200:],
        "positions": [position for position, _ in picks],
        "leaves": [luck * (24 << 17) >> 128 for _, luck in picks],
        "first": [segment * 1024 + below(first, 1024) for segment in (2, 3) for _ in range(4)],
    }


segments = [noise(salt) for salt in range(3)]
vectors = {
    "data": data_vectors(segments),
    "replica": replica_vectors(segments),
    "challenges": challenge_vectors(),
    "batches": batch_vectors(segments),
    "mask": mask_vectors(segments),
}
print(json.dumps(vectors, indent=2, default=bytes.hex))
