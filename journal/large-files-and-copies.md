# What a byte costs a gateway, and why folders were slow

**How we knew.** A profile of a gateway during a `put` had more time in the kernel than in our code, and clearing fresh pages was its largest item, ahead of MD5.
Across regions `put` and `get` each moved under 50 small files a second.

The roofline for an upload in parts is about 3.7 s a GB: MD5 1.8, ChaCha20 0.75, the batch's root 0.4, TLS to three nodes 0.4, BLAKE3 twice 0.25, and the copies through sockets and the spool. For a read it is 1.1.

## The gateway

CPU seconds a GB, user + kernel, for one file of 300 or 400 MB. Each figure is one run of the test profile on four cores of a busy machine, with four nodes, `production`'s segments, a seal of one round, and the spool in memory.

| | `put` | page faults a GB | `get` | page faults a GB | peak memory |
|---|---|---|---|---|---|
| before | 7.1 + 9.1 | 740,000 | 2.3 + 3.0 | 750,000 | 416 MiB |
| fewer copies and wake-ups | 6.0 + 7.4 | 520,000 | 2.3 + 2.9 | 750,000 | 469 MiB |
| and mimalloc | 5.6 + 4.9 | 3,500 | 1.9 + 0.6 | 34,000 | 719 MiB |

**Copies and wake-ups.** Each 64 KiB of a body was hashed on a thread that serves requests, copied, and handed to another thread to be written. Now other threads do both, for whatever arrived while they were busy.
A fixed buffer for each body would be simpler, but thousands of stalled clients could each hold one. On the way out of the spool a piece was copied four times. Now it is read into one buffer and encrypted there, so it also takes no more memory than it reserved.

**The allocator.** We had told glibc to unmap large buffers, because each thread's arena otherwise kept its own. So every segment was faulted in and cleared again.
A pool of segments would not reach the buffers of the HTTP and encoding libraries, and was not built. mimalloc reuses memory between threads, on huge pages.
In the same runs each node ended with 0.55 to 0.9 GiB where it had 1.9 to 2.2. The price is that a gateway holds more: a file of 1.2 GB took it to 928 MiB, and ten idle seconds after reading that back it still had 822.
That upload waited 82 s for the nodes, and cost 6.1 + 6.9 s a GB. Huge pages also made `calibrate` report four times a `rig` segment as its seal's memory, so it turns them off for such small segments.

**What is left.** In that run a fifth of the upload's time was in the kernel's wake-ups. ChaCha20 was 9% of it, and 44% of the read.
Its library's AVX-512 code took 0.16 s a GB against 0.73 in a benchmark by itself, but only `--cfg chacha20_avx512` in the compiler's flags turns it on.

**A wrong guess.** We expected the spooling of whole bodies to matter most. But stock clients and `put` send large files in parts, which already leave while the rest arrive.
To send a single put before its last byte is checked would let a broken upload cost the gateway storage, so it is still spooled whole.

## Folders

`put` let eight files be checked at once, to spare the cores, but held a file's turn while it fetched the receipt, which takes a round trip between regions. `get` fetched sixteen files at once.
A file now counts by its size, so that 32 small ones take the turn of a large one. With a whole network of four nodes on four busy cores, 10,000 files went at 172 a second for `put` and 324 for `get`.
`put` and `get` also check the parts of a large file on several threads, since that check comes after the transfer and nothing hides it. That was not timed by itself.
