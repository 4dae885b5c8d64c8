# Which code does the repair arithmetic

**Problem.** A repair symbol mixes 1 to 64 packets of unequal length, up to 1,450 bytes, and a desk usually has one or two
of them to rebuild. Erasure-coding libraries publish figures for large, equal shards, which say little about that. A desk at
peak sees some 1,500 to 3,000 lost packets a second, so a decode of 250 µs would take between a third and three quarters of a core.

**Method.** One machine (a virtual Xeon with AVX-512 and GFNI), otherwise idle, one thread, data in cache; the best of 15 runs
of 10 ms. The bench is `crates/lineside-field/compare` in commit 05e88f0 (`cargo run --release`). The next commit removed it,
so that four codecs and a C library are not dependencies of a question already answered.

Nanoseconds to multiply one packet by a coefficient and add it to a symbol:

| Kernel | 250 bytes | 1,450 bytes | 100 to 1,450, mixed | Picks instructions at run time |
|---|---|---|---|---|
| Plain XOR loop (no coefficients; SSE2) | 20 | 53 | 41 | no |
| **Ours, AVX-512 with GFNI** | 10 | 35 | 20 | yes |
| **Ours, AVX2** | 12 | 51 | 30 | yes |
| **Ours, portable** (as compiled for SSE2) | 72 | 346 | 191 | |
| A 256-byte table for each coefficient | 90 | 531 | 288 | |
| ISA-L 2.30, through its C API | 17 | 44 | 28 | yes |
| rusty_erasure 0.4.3 | 31 | 41 | 32 | yes |
| reed-solomon-erasure 6.0, `simd-accel` | 19 | 57 | 36 | no: built with `-march=haswell` |

Microseconds for a whole block of 1,408-byte packets (encode two symbols / decode one loss / decode two):

| Codec | 8 packets | 32 | 64 |
|---|---|---|---|
| **Our kernel, Cauchy coefficients** | 0.5 / 0.3 / 0.6 | 2.2 / 1.2 / 2.2 | 4.4 / 2.5 / 4.8 |
| reed-solomon-erasure 6.0 | 0.8 / 0.5 / 0.9 | 3.3 / 2.0 / 11 | 6.5 / 4.0 / 78 |
| raptorq 2.0.1 | 12 / 34 / 33 | 34 / 88 / 87 | 83 / 177 / 175 |
| reed-solomon-simd 3.1 | 0.7 / 230 / 225 | 4.0 / 263 / 261 | 7.6 / 329 / 310 |

**Choice: our own multiply-add**, about 100 lines, behind four safe functions.

- The block codecs want fixed blocks of equal shards, which a sliding window does not have. Two of them also decode 35 to
  750 times slower than a direct solve. reed-solomon-erasure inverts a whole k × k matrix for each loss pattern that it has not cached.
- That leaves borrowing a kernel. All three are fast enough, so speed did not decide it. ISA-L brings a C and assembler build.
  reed-solomon-erasure would die of an illegal instruction on a desk without AVX2, and is dormant. rusty_erasure is
  the closest call, and has NEON, but it is young, and its kernel adds to one process-wide atomic counter on every call.
- Ours is quickest on short and odd lengths, because it ends with one masked or overlapping step and not a byte loop.

**Wrong guess.** That XOR parity would be the cheap option, and coefficients a price paid for mending two losses. The compiler's
XOR loop is *slower* than a full multiply-add with wide instructions. Arithmetic is no reason to prefer XOR.

**Not done.** There is no hand-written NEON loop, since none could be run here. ARM gets the portable loop, which is not timed there.
