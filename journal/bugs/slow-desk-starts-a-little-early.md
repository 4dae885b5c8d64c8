# A slow desk can be given messages from a little before its rewind

Status: open

**Found by:** the random model (seed 16002280).

**How it shows.** A desk that had been paused, and took 10 ms over each message, rewound a publisher that it then met for the first time. It was given two messages from 145 ms before the rewind's start. The judge allows 100 ms. Nothing was lost, repeated or out of order.

**Likely cause.** A start errs early by the quickest trip that any uptime has made, and that includes its wait in the desk's own socket. This was read from the code, and not traced. No fix was tried.

**Test.** None. The seed shows it with `MODEL_SEEDS=16002280..16002281`.
